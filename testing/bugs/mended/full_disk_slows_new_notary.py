"""A move filled a new notary at one page in half a second, if its node's disk was full.

It gave way to what waited in that node's log, and to a replica's recovery that could not end. But a notary writes
nothing to the disk. In the control the disk has room.
"""

import json
import time

from rig import CONTROL, ip, main, until

SHARDS = [
    {"replicas": [0, 1, 2, 3, 4], "notaries": [5, 6, 7]},
    {"replicas": [1, 2, 3, 4, 8], "notaries": [5, 6, 7]},
]


def backlog(rig):
    return rig.metrics(0).get("pawl_disk_backlog_bytes", 0)


def is_stuck(rig):
    """Node 0's disk is full, more waits in its log than a move allows, and its replica has not recovered."""
    return "the disk is failing" in rig.log("node-0") and backlog(rig) > 512 << 10 and not rig.ready(0)


def fill_disk_during_recovery(rig):
    """A recovery asks for no page once the disk is full. So the disk is slow at first, until a backlog has built up."""
    rig.cut([0], rig.nodes[1:])
    rig.start(0)
    assert until(lambda: rig.metrics(0).get("pawl_disk_bytes"), 60), "node 0 did not load its disk"
    tracer = rig.spoil_flushes(0, "delay_enter=1s")
    rig.mend()
    assert until(lambda: backlog(rig) > 5 << 20, 60), "the recovery did not outrun the disk"
    rig.fill_disk(0)
    tracer.kill()
    time.sleep(3)
    assert until(lambda: is_stuck(rig), 30), rig.log("node-0")


def scenario(rig):
    rig.nodes = list(range(9))
    (rig.root / "hosts").write_text("".join(f"{ip(node)}\n" for node in rig.nodes))
    (rig.root / "placement").write_text(json.dumps(SHARDS))
    rig.must("plan", "--hosts", rig.root / "hosts", "--placement", rig.root / "placement")
    for node in rig.nodes:
        rig.install(node)
    rig.start(*rig.nodes)
    rig.must("init")
    # A disk that lacks most of a shard gets it by a checkpoint. Node 0 will lack less, so its recovery goes through the log.
    rig.load(10000, 4000)
    if not CONTROL:
        rig.give_small_disk(0, megabytes=96)
    assert until(lambda: rig.ready(0, "/readyz/disk"), 60), rig.log("node-0")
    rig.kill(0)
    rig.load(6000, 4000, prefix="missed")
    if CONTROL:
        rig.start(0)
        assert rig.await_ready(0, seconds=60)
    else:
        fill_disk_during_recovery(rig)
    # Node 0 becomes a notary of shard 1. At one page in half a second, that takes a minute.
    is_slow = rig.tell("retire", "--node", 7, "--yes", "--wait", 30) != 0
    assert CONTROL or is_stuck(rig), "node 0 caught up during the move"
    return is_slow


main(scenario)
