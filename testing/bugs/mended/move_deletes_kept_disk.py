"""A rebalance silently dropped the files that a node kept for a redo, in each shard that it moved off that node.

The redo then succeeded, and served retired versions in those shards. The control adds the node, and does not rebalance.
"""

import time

from rig import CONTROL, ip, main, say

OLD = (0, 1, 2, 3)
KEYS = [f"key{index}" for index in range(30)]


def scenario(rig):
    rig.form(shards=6)
    for key in KEYS:
        rig.put(0, key, 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *OLD)
    for key in KEYS:
        rig.put(0, key, 2, "current")
    time.sleep(0.5)

    say("a mistaken salvage: four disks are old, and node 4, which has the writes, is off")
    rig.kill(*rig.nodes)
    rig.restore("old", *OLD)
    rig.start(*OLD)
    rig.await_listening(*OLD)
    time.sleep(1.5)
    assert rig.tell("salvage", "--yes") == 0

    rig.machine(5)
    rig.must("add", ip(5), "--rack", "e")
    rig.install(5)
    rig.nodes.append(5)
    rig.start(5)
    rig.await_listening(5)
    for is_back in (False, True):
        if is_back:
            rig.start(4)
            assert rig.await_ready(4, seconds=30)
        if not CONTROL:
            code, text = rig.pawl("rebalance", "--yes")
            say(f"pawl rebalance: exit {code}:", text)
            assert code == 0 or not is_back or "redo it first" in text

    say("the redo")
    rig.power_cut()
    if rig.tell("salvage", "--redo", "--yes") != 0:
        return True
    assert rig.await_ready(*rig.nodes, seconds=30)
    rig.must("salvage", "--no-redo", "--yes")
    rig.must("rebalance", "--yes")
    return any(rig.ask(0, "PAWL.GET", key, seconds=10) != [2, "current"] for key in KEYS)


main(scenario, 140)
