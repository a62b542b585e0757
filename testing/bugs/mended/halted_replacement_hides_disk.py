"""A machine was replaced during a halt, and the salvage took its blank spare for the disk. No redo could then use the real one.

In the control the machine is replaced just after the salvage.
"""

from redorig import OLD, add, restart, write_twice
from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    add(rig, 5, "--spare")
    write_twice(rig)

    say("a power cut. Four disks are old, and node 4, which has the write, does not start")
    restart(rig, *OLD, 5, old=OLD)
    if not CONTROL:
        rig.must("replace", "--node", 4, "--despite-halt", "--yes")
        assert until(lambda: all(it["state"] == "recovering" for it in rig.status()["shards"][0]["replicas"]), 30)
    rig.must("salvage", "--yes")
    if CONTROL:
        rig.must("replace", "--node", 4, "--yes")

    say("its machine is repaired, and the operator brings its folder to a redo")
    restart(rig, *OLD, 5)
    if rig.tell("salvage", "--redo", "--yes") != 0:
        rig.must("salvage", "--redo", "--yes", "--disk", rig.root / "node-4")
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    return reply != [2, "current"]


main(scenario, 110)
