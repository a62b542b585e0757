"""Two nodes had each other's volumes. The salvage left both out, and a redo did not ask for them.

In the control the volumes are changed back before the redo.
"""

from redorig import restart, write_twice
from rig import CONTROL, main, say

OLD = (0, 1, 2)


def swap(rig):
    rig.kill(*rig.nodes)
    aside = rig.state(3).rename(rig.root / "aside")
    rig.state(4).rename(rig.state(3))
    aside.rename(rig.state(4))


def scenario(rig):
    rig.form()
    write_twice(rig, OLD)

    say("a power cut. Three disks are old, and the two that have the write are swapped")
    swap(rig)
    restart(rig, *rig.nodes, old=OLD)
    assert "LEFT OUT" in rig.must("salvage", "--yes", "--accept-loss")

    restart(rig, *rig.nodes)
    if CONTROL or rig.tell("salvage", "--redo", "--yes") != 0:
        swap(rig)
        restart(rig, *rig.nodes)
        rig.must("salvage", "--redo", "--yes")
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    return reply != [2, "current"]


main(scenario, 110)
