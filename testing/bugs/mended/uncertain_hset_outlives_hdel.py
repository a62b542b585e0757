"""An `HSET` that ended UNCERTAIN, and whose client has closed, sets its field after a later `HDEL` of it was acknowledged.

Five nodes with the default plan, and true clocks. Node 0 is cut off as it stores the `HSET`s.
With --strings the commands are `SET` and `DELIFEQ`. In the control the later command is a `DEL`, which always stores a record.
"""

import os
import time

from piperig import Gates
from rig import CONTROL, Error, flag, main, say, until

NODES, OTHERS = [0, 1, 2, 3, 4], [1, 2, 3, 4]
KEYS = [f"merchant{it}" for it in range(24)]
VALUE = "granted".ljust(1000, ".")
if flag("strings"):
    GRANT, REVOKE, READ = ("SET", VALUE), ("DELIFEQ", VALUE), ("GET",)
else:
    GRANT, REVOKE, READ = ("HSET", "refunds", VALUE), ("HDEL", "refunds"), ("HGET", "refunds")
if CONTROL:
    REVOKE = ("DEL",)


def of(key, command):
    return (command[0], key, *command[1:])


def scenario(rig):
    gates = Gates(NODES)
    start = rig.start
    rig.start = lambda *nodes: start(*nodes, flags=["--workers", 1])
    rig.form()
    first = rig.client(0, timeout=8)
    first("SET", "mark", "x")
    gates.mark(0, lambda: first.many([("SET", f"mark{it}", "x" * 4000) for it in range(12)]))
    for _ in range(2):
        first("HSET", "warm", "field", "up")

    # The queries are answered, and the stores reach only node 0's own replica.
    gates.hold(NODES, NODES)
    first.sock.sendall(b"".join(first.pack(*of(it, GRANT)) for it in KEYS))
    time.sleep(0.02)
    for _ in range(20):
        if gates.waiting(0, 2) > 8 * len(VALUE):
            break
        gates.step([0], OTHERS)
        time.sleep(0.02)
        gates.step(OTHERS, [0])
        time.sleep(0.02)
    gates.cut([0], OTHERS)
    replies = [first.reply() for _ in KEYS]
    first.close()
    doubtful = [key for key, reply in zip(KEYS, replies, strict=False) if str(reply).startswith("UNCERTAIN")]
    say(f"{len(doubtful)} of {len(KEYS)} {GRANT[0]}s ended UNCERTAIN, and their client has closed")

    time.sleep(2)
    second = rig.client(2, timeout=8)
    revoked = [it for it in doubtful if not isinstance(second(*of(it, REVOKE)), Error) and second(*of(it, READ)) is None]
    say(f"{REVOKE[0]} has since been acknowledged for {len(revoked)} of them, and {READ[0]} has answered nil")
    assert revoked, "no write was left in doubt"

    gates.mend()
    def back():
        return [it for it in revoked if rig.ask(2, *of(it, READ), seconds=5) == VALUE]
    until(back, 12, 0.5)
    time.sleep(3)
    say(f"After the network was mended, {READ[0]} gives the value for {len(back())} of them")
    return bool(back())


os.environ["TMPDIR"] = "/dev/shm"  # The rig's own, so that no flush is slow.
main(scenario, 120)
