"""PAWL.GET answers version 0, "never written", for a register whose versioned delete has been acknowledged.

Nodes 0 to 4 are the replicas. No node stops and no packet is lost: some are delayed, for under a second.
In the control no write of a higher version is under way. The defence is the default, unless --trust-single-copies is given.
"""

import json
import os
import time

from piperig import Gates
from rig import CONTROL, Error, flag, main, option, say, until

REPLICAS = [0, 1, 2, 3, 4]
READER, DELETER, REPEATER, WRITER = COORDINATORS = [5, 6, 7, 8]
NODES = list(range(9 if flag("trust-single-copies") else 11))
PAUSE = option("pause", 0.04)


def attempt(gates, clients, key):
    assert until(lambda: clients[DELETER]("PAWL.SET", key, 5, "old") == "OK", 10)
    for node in COORDINATORS:
        clients[node]("PAWL.SET", f"warm:{key}:{node}", 1, "up")
    time.sleep(PAUSE)
    gates.hold(REPLICAS, COORDINATORS)

    # The delete of version 7 is stored and confirmed by replicas 0 to 3. Their confirmations are slow.
    clients[DELETER].send("PAWL.DEL", key, 7)
    for _ in ("query", "store"):
        time.sleep(PAUSE)
        gates.hold([DELETER], [4])
        gates.step(REPLICAS, [DELETER])
    time.sleep(PAUSE / 2)

    # The same delete comes to another node, and gets promises. A write of version 12 gets as far as replica 0.
    clients[REPEATER].send("PAWL.DEL", key, 7)
    if not CONTROL:
        clients[WRITER].send("PAWL.SET", key, 12, "new")
    time.sleep(2 * PAUSE)
    gates.hold([WRITER], REPLICAS[1:])
    gates.step(REPLICAS, [WRITER])

    # The read tries to finish the delete, and replica 4 says that it is outbid. So it queries at version 7.
    clients[READER].send("PAWL.GET", key)
    time.sleep(2 * PAUSE)
    gates.step(REPLICAS, [READER])
    time.sleep(PAUSE / 2)
    gates.step([4], [READER])
    time.sleep(option("wait", 0.4))

    # The delete ends and settles.
    gates.release(REPLICAS, [DELETER])
    deleted = clients[DELETER].reply()
    time.sleep(PAUSE / 2)
    # Replicas 0 and 1 answer that query, so the reader queries at version 12. Replicas 2 and 3 answer that.
    gates.step([0, 1], [READER])
    time.sleep(0.15)
    gates.step([2, 3], [READER])
    time.sleep(PAUSE)

    gates.release(NODES, NODES)
    read = clients[READER].reply()
    others = [clients[node].reply() for node in ([REPEATER] if CONTROL else [REPEATER, WRITER])]
    say(f"PAWL.SET 5: OK; PAWL.DEL 7: {deleted}; PAWL.GET: {read}; the other writes: {[it[:5] for it in others]}")
    return not isinstance(read, Error) and read[0] < 5


def scenario(rig):
    gates = Gates(NODES)
    (rig.root / "replicas").write_text(json.dumps([REPLICAS]))
    flags = ["--placement", rig.root / "replicas", "--notaries", 0, *["--trust-single-copies"] * flag("trust-single-copies")]
    start = rig.start
    rig.start = lambda *nodes: start(*nodes, flags=["--workers", 1])
    rig.form("abcdefghijk"[: len(NODES)], flags=flags)
    clients = {node: rig.client(node, timeout=8) for node in COORDINATORS}
    for number in range(option("attempts", 12 if CONTROL else 30)):
        for node, client in clients.items():
            client("SET", f"mark{node}", "x")
            marks = [("SET", f"mark{node}:{it}", "x" * 4000) for it in range(12)]
            gates.mark(node, lambda client=client, marks=marks: client.many(marks))
        if attempt(gates, clients, f"key{number}"):
            return True
    assert rig.metrics(READER)['pawl_reads_total{path="finishing"}'] > 0 or CONTROL, "no read had to finish a write"
    return False


os.environ["TMPDIR"] = "/dev/shm"  # The rig's own, so that no flush is slow.
main(scenario, 140)
