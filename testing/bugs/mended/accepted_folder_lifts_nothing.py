"""After a restore, a later salvage from four true disks and one of the lost history put a version back.

That history's later epoch outranked the restored records. In the control one node shows the folder to be old.
With --newest-folder, which must hold too, only the disks are restored. With --stopped, the backups are of a planned stop.
"""

import shutil

from rig import CONTROL, flag, main, say, until


def salvage(rig):
    assert until(lambda: "Salvaged" in rig.pawl("salvage", "--yes")[1], 30)


def puts_a_version_back(rig):
    rig.form(shards=2)
    rig.put(0, "key", 9, "nine")
    if flag("stopped"):
        rig.must("stop")
        rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    if flag("stopped"):
        rig.start(*rig.nodes)
        rig.must("resume")

    # The history that will be lost. The key "b" is in the other shard.
    rig.must("reset", "--yes", "--version=1", "b", "x")
    assert rig.await_ready(*rig.nodes)
    rig.snapshot("later", 3)
    rig.must("reset", "--yes", "--version=4", "key", "retired")
    assert rig.await_ready(*rig.nodes)
    rig.kill(*rig.nodes)
    rig.snapshot("lost", 4)

    # The restore, as the runbook has it.
    rig.restore("backup", 0, 1, 2, 3)
    if CONTROL:
        rig.restore("later", 3)
    if not flag("newest-folder"):
        rig.dir = backup
    rig.start(0, 1, 2, 3)
    rig.await_listening(0, 1, 2, 3)
    say(rig.pawl("resume", "--accept-old-folder", "--no-clone-safe")[1].splitlines()[0])
    if not flag("stopped"):
        salvage(rig)
    rig.start(4)
    assert rig.await_ready(*rig.nodes)
    rig.put(0, "key", 9, "nine")
    say("version 9 is acknowledged, and every node reads", seen := [rig.ask(node, "PAWL.GET", "key", seconds=5) for node in rig.nodes])
    assert seen == [[9, "nine"]] * 5

    # A power cut. One disk comes back old, which is well within the static bound.
    rig.kill(*rig.nodes)
    rig.restore("lost", 4)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    salvage(rig)
    say("after a salvage with four true disks:", seen := [rig.ask(node, "PAWL.GET", "key", seconds=5) for node in rig.nodes])
    return [4, "retired"] in seen


if __name__ == "__main__":
    main(puts_a_version_back)
