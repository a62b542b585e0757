"""A salvage went ahead on disks that its ledger proved old, and revived a version that had been reset and erased. Its redo
then left that version over the write that followed the erasure. The control keeps two disks intact.
"""

from rig import CONTROL, main, say


def scenario(rig):
    def read():
        return rig.ask(0, "GET", "m:key", seconds=10)

    rig.form()
    rig.put(0, "m:key", 9, "erased")
    rig.snapshot("wrong", *rig.nodes)
    rig.must("reset", "m:key", "reset", "--version", 4, "--yes")
    rig.must("erase", "m:", "--yes")
    rig.put(0, "m:key", 1, "anew")
    rig.snapshot("right", *rig.nodes)
    rig.power_cut("wrong", *(range(3) if CONTROL else rig.nodes))
    if rig.tell("salvage", "--yes") == 0:
        return read() != "anew"
    rig.must("salvage", "--yes", "--accept-loss")
    found = [read()]
    rig.power_cut("right", 0, 1, 2)
    rig.must("salvage", "--yes", "--accept-loss", "--redo")
    found.append(read())
    say("after the mistake, and after its redo:", found)
    return found != [None, "anew"]


main(scenario)
