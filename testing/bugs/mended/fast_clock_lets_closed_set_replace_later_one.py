"""A plain `SET` that ended UNCERTAIN, and whose client has closed, replaces a later acknowledged `SET`.

Five nodes with the default plan. Node 0's clock is 2 s ahead, and it is cut off as it stores the `SET`s.
With --earlier every clock is right, but the keys were last written while node 0's was ten minutes ahead.
In the control no clock is ever wrong.
"""

import os
import signal
import time
from itertools import cycle
from pathlib import Path

from piperig import Gates
from rig import CONTROL, flag, main, option, say, until

NODES, OTHERS = [0, 1, 2, 3, 4], [1, 2, 3, 4]
KEYS = [f"key{it}" for it in range(24)]
OLD = "old".ljust(1000, ".")


def scenario(rig):
    gates = Gates(NODES)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    ahead = 0 if CONTROL else option("ahead", 600.0 if flag("earlier") else 2.0)
    fast = ["env", f"LD_PRELOAD={library}", f"FAKETIME=+{ahead}", "DONT_FAKE_MONOTONIC=1"]
    start = rig.start
    rig.start = lambda *nodes: [start(it, under=fast * (it == 0), flags=["--workers", 1]) for it in nodes]
    rig.form(shards=8)
    for key in KEYS:
        assert rig.ask(0 if flag("earlier") else 2, "SET", key, "first", seconds=5) == "OK"
    if flag("earlier"):
        rig.kill(0, how=signal.SIGTERM)
        start(0, flags=["--workers", 1])
        assert rig.await_ready(*NODES)
    time.sleep(3)

    first = rig.client(0, timeout=8)
    first("SET", "mark", "x")
    gates.mark(0, lambda: first.many([("SET", f"mark{it}", "x" * 4000) for it in range(12)]))

    # The queries are answered, and the stores reach only node 0's own replica.
    gates.hold(NODES, NODES)
    first.sock.sendall(b"".join(first.pack("SET", it, OLD) for it in KEYS))
    time.sleep(0.02)
    for _ in range(20):
        if gates.waiting(0, 2) > 8 * len(OLD):
            break
        gates.step([0], OTHERS)
        time.sleep(0.02)
        gates.step(OTHERS, [0])
        time.sleep(0.02)
    gates.cut([0], OTHERS)
    replies = [first.reply() for _ in KEYS]
    first.close()
    doubtful = [key for key, reply in zip(KEYS, replies, strict=False) if reply.startswith("UNCERTAIN")]
    say(f"{len(doubtful)} of {len(KEYS)} SETs ended UNCERTAIN, and their client has closed")

    others = cycle([rig.client(node, timeout=8) for node in OTHERS])
    replaced = [it for it, other in zip(doubtful, others, strict=False) if other("SET", it, "new") == "OK" and other("GET", it) == "new"]
    say(f"{len(replaced)} of those keys have since been set to `new`, with OK, and read back")
    assert replaced, "no write was left in doubt"

    gates.mend()
    def lost():
        return [it for it in replaced if rig.ask(2, "GET", it, seconds=5) == OLD]
    until(lost, 12, 0.5)
    time.sleep(3)
    say(f"After the network was mended, {len(lost())} of them hold the old value again")
    return bool(lost())


os.environ["TMPDIR"] = "/dev/shm"  # The rig's own, so that no flush is slow.
main(scenario, 120)
