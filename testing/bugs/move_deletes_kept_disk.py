"""A rebalance silently drops the files that a node keeps for a redo, in each shard that it moves off that node.

The redo then succeeds, and serves retired versions in those shards. The control adds the node, and does not rebalance.
"""

import time

from rig import CONTROL, Error, ip, main, say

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
    rig.start(4)
    assert rig.await_ready(4, seconds=30)
    def marks():
        return sorted(it.name.split("-")[1] for it in rig.state(4).glob("*.keeps"))
    say("node 4 is back, and keeps:", marks())

    rig.machine(5)
    rig.must("add", ip(5), "--rack", "e")
    rig.install(5)
    rig.nodes.append(5)
    rig.start(5)
    rig.await_listening(5)
    if not CONTROL:
        code, text = rig.pawl("rebalance", "--yes")
        say(f"pawl rebalance: exit {code}:", " | ".join(text.splitlines()))
        # It may refuse, or say what it gives up, as `pawl erase` does.
        if code != 0 or "redo" in text:
            return False
    time.sleep(3)
    say("node 4 keeps:", marks())

    say("the redo")
    rig.power_cut()
    if rig.tell("salvage", "--redo", "--yes") != 0:
        return False
    replies = [rig.ask(0, "PAWL.GET", key, seconds=10) for key in KEYS]
    assert all(it.startswith("LOST") for it in replies if isinstance(it, Error))
    say(f"after the redo, {replies.count([1, 'retired'])} of {len(KEYS)} keys have the retired version")
    return [1, "retired"] in replies


main(scenario, 140)
