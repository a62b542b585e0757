"""A move filled a new notary at one page in half a second, if its node's disk was full.

It gave way to what waited in that node's log, and to a replica's recovery that could not end. But a notary writes
nothing to the disk. In the control the disk has room.
"""

import json
import os
import time

from rig import CONTROL, ip, main, until

SHARDS = [
    {"replicas": [0, 1, 2, 3, 4], "notaries": [5, 6, 7]},
    {"replicas": [1, 2, 3, 4, 8], "notaries": [5, 6, 7]},
]


def falls_behind(rig, room_mb):
    """A recovery begins with small pages, so it needs some room to have much under way as the disk fills."""
    filler = f"{rig.state(0)}/filler"
    os.truncate(filler, os.path.getsize(filler) - (room_mb << 20))
    time.sleep(3)
    return rig.metrics(0).get("pawl_disk_backlog_bytes", 0) > 512 << 10 and not rig.ready(0)


def scenario(rig):
    rig.nodes = list(range(9))
    (rig.root / "hosts").write_text("".join(f"{ip(node)}\n" for node in rig.nodes))
    (rig.root / "placement").write_text(json.dumps(SHARDS))
    rig.must("plan", "--trust-single-copies", "--hosts", rig.root / "hosts", "--placement", rig.root / "placement")
    for node in rig.nodes:
        rig.install(node)
    rig.start(*rig.nodes)
    rig.must("init")
    if not CONTROL:
        rig.give_small_disk(0)
    rig.kill(0)
    if not CONTROL:
        rig.fill_disk(0)
    rig.load(16000, 4000)
    rig.start(0)
    assert until(lambda: rig.ready(0), 60) if CONTROL else any(falls_behind(rig, mb) for mb in [5, 2, 2, 2, 2, 2])
    # Node 0 becomes a notary of shard 1. At one page in half a second, that takes a minute.
    return rig.tell("retire", "--node", 7, "--yes", "--wait", 30) != 0


main(scenario)
