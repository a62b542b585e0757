"""A salvage of five old disks succeeds, and serves a retired value. The control leaves two disks true."""

import time

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *rig.nodes)
    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    rig.restore("old", *(rig.nodes[2:] if CONTROL else rig.nodes))
    rig.start(*rig.nodes)
    time.sleep(2)
    if rig.tell("salvage", "--yes") != 0:
        return False
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the salvage:", reply)
    return reply == [1, "retired"]


main(scenario)
