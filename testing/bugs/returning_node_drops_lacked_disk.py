"""A node that a salvage lacked starts while `pawl retire` is taking its shards away, and deletes those that have left.

It had the only copy of some writes. The redo refuses, and names it. In the control the node stays off.
"""

import time

from redorig import OLD, add, restart
from rig import CONTROL, main, say, until

KEYS = [f"key{index}" for index in range(12)]


def has_left(shard):
    return not shard.get("move") and all(it["node"] != 4 for it in shard["replicas"])


def scenario(rig):
    rig.form(shards=2)
    rig.load(3000, 4000, prefix="bulk")
    for key in KEYS:
        rig.put(0, key, 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *OLD)
    for key in KEYS:
        rig.put(0, key, 2, "current")
    time.sleep(0.7)
    restart(rig, *OLD, old=OLD)
    rig.must("salvage", "--yes")

    say("the retirement of node 4 is interrupted once a shard has left it")
    add(rig, 5)
    rig.narrow(5, 20)
    command = rig.begin("retire", "--node", 4, "--at-once", 1, "--yes")
    assert until(lambda: any(map(has_left, rig.status()["shards"])), 40)
    command.kill()
    if not CONTROL:
        rig.start(4)
        rig.await_listening(4)
        time.sleep(8)

    restart(rig, *OLD, 5)
    return rig.tell("salvage", "--redo", "--yes", "--disk", rig.root / "node-4") != 0


main(scenario, 140)
