"""Four nodes were restored from snapshots by a salvage. After a power cut, the fifth disk brought back later writes unasked.

In the control that disk is restored too.
"""

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "backed up")
    rig.snapshot("backup", *rig.nodes)
    rig.kill(0)
    rig.put(4, "key", 2, "unwanted")
    assert rig.ask(4, "SET", "added", "unwanted", seconds=10) == "OK"
    rig.power_cut("backup", *(rig.nodes if CONTROL else range(4)))
    rig.kill(4)
    rig.must("salvage", "--yes")
    rig.power_cut()
    if rig.tell("salvage", "--yes"):
        rig.must("salvage", "--yes", "--no-redo")
    say("MGET key added ->", found := rig.ask(0, "MGET", "key", "added", seconds=10))
    return found != ["backed up", None]


main(scenario)
