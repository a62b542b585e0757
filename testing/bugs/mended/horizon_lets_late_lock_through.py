"""A `SET NX` that ended UNCERTAIN takes its lock a minute later, after a `DELIFEQ` has found nothing to release.

Five nodes with the default plan. Node 0 is cut off as it stores the `SET`s, and node 1 a little later.
In the control node 1 stays, so the `DELIFEQ`s are answered before the shards' horizons have passed the `SET`s.
"""

import os
import time

from piperig import Gates
from rig import CONTROL, Error, main, say, until

NODES, OTHERS, MAJORITY = [0, 1, 2, 3, 4], [1, 2, 3, 4], [2, 3, 4]
# Each shard catches up at its own point of five seconds. With many, some sweep comes before the catch-up.
SHARDS, TAGS = 128, [f"{{{it}}}" for it in range(64)]
TOKEN = "mine".ljust(500, ".")
LOCKS = [f"lock{it}" for it in TAGS]


def scenario(rig):
    gates = Gates(NODES)
    start = rig.start
    rig.start = lambda *nodes: start(*nodes, flags=["--workers", 1])
    rig.form(shards=SHARDS)
    first, second = rig.client(0, timeout=8), rig.client(2, timeout=8)
    first("SET", "mark", "x")
    gates.mark(0, lambda: first.many([("SET", f"mark{it}", "x" * 4000) for it in range(12)]))
    for _ in range(2):
        first.many([("SET", f"warm{it}", "up", "GET") for it in TAGS])

    # The queries are answered, and the stores reach only node 0's own replica.
    gates.hold(NODES, NODES)
    first.sock.sendall(b"".join(first.pack("SET", it, TOKEN, "NX") for it in LOCKS))
    time.sleep(0.1)
    for _ in range(20):
        if gates.waiting(0, 2) > 16 * len(TOKEN):
            break
        gates.step([0], OTHERS)
        time.sleep(0.04)
        gates.step(OTHERS, [0])
        time.sleep(0.04)
    gates.cut([0], OTHERS)
    replies = [first.reply() for _ in LOCKS]
    first.close()
    doubtful = [key for key, reply in zip(LOCKS, replies, strict=False) if reply.startswith("UNCERTAIN")]
    say(f"{len(doubtful)} of {len(LOCKS)} SET NX ended UNCERTAIN, and their client has closed")
    assert len(doubtful) >= 12, replies[0]

    # Any other delete in the shard will raise its horizon within a minute.
    for tag in TAGS:
        assert until(lambda tag=tag: not isinstance(second("DEL", f"warm{tag}"), Error), 10)
    held = rig.metrics(2)["pawl_registers"]
    if not CONTROL:
        gates.cut([1], MAJORITY)

    released = set()

    def release():
        keys = [it for it in doubtful if it not in released]
        released.update(key for key, reply in zip(keys, second.many([("DELIFEQ", it, TOKEN) for it in keys]), strict=False) if reply == 0)
        return len(released) == len(doubtful)

    def has_forgotten():
        return rig.metrics(2).get("pawl_registers", held) <= held - len(TAGS)

    assert until(release if CONTROL else has_forgotten, 90, 1), "the horizons have not risen"
    release()
    say(f"DELIFEQ has answered 0 for {len(released)} of them; the rest got errors")
    assert all(second("GET", it) is None for it in released)

    # Nodes 0 and 1 are near each other, and 10 ms from the rest.
    gates.delays = {(a, b): 0.01 for a in MAJORITY for b in (0, 1)}
    gates.mend()
    time.sleep(12)
    # Where the sweep has completed a lock that nobody had yet released, this removes it.
    late = [it for it in doubtful if it not in released]
    assert all(rig.ask(2, "DELIFEQ", it, TOKEN, seconds=5) in (0, 1) for it in late)
    taken = [it for it in doubtful if rig.ask(2, "GET", it, seconds=5) == TOKEN]
    say(f"12 s after the network was mended, {len(taken)} of those locks are held:", *taken[:4])
    return bool(taken)


os.environ["TMPDIR"] = "/dev/shm"  # The rig's own, so that no flush is slow.
main(scenario, 160)
