"""After a restore of the folder and four disks from backups, a reset got the tag of a lost one.

The fifth node then returned with its own disk, and served the lost value. The control tells the folder that it is an old copy.
"""

import shutil

from rig import CONTROL, main, say, until


def salvage(rig):
    assert until(lambda: "Salvaged" in rig.pawl("salvage", "--yes", "--accept-old-folder")[1], 30)


def serves_lost_value(rig, is_accepted):
    rig.form()
    rig.put(0, "key", 900, "mistake")
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    # Both histories use as many ballots.
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    salvage(rig)
    assert rig.await_ready(*rig.nodes)
    rig.must("reset", "--yes", "--version=8", "key", "lost")
    assert rig.await_ready(*rig.nodes)

    rig.kill(*rig.nodes)
    rig.restore("backup", 0, 1, 2, 3)
    rig.dir = backup
    rig.start(0, 1, 2, 3)
    rig.await_listening(0, 1, 2, 3)
    if is_accepted:
        rig.tell("resume", "--accept-old-folder")
    salvage(rig)
    rig.must("reset", "--yes", "--version=8", "key", "current")

    rig.start(4)
    assert rig.await_ready(4)
    say(seen := [rig.ask(node, "PAWL.GET", "key", seconds=5) for node in rig.nodes * 3])
    return [8, "lost"] in seen


if __name__ == "__main__":
    main(lambda rig: serves_lost_value(rig, is_accepted=CONTROL))
