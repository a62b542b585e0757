"""Clocks are right, and only the newest folder is used. Four nodes are restored. After a power cut (--stop: a planned stop) one of them
is dead, and the fifth is started as it is, as backup.md allows. That is a write quorum, but the folder gave the fifth no manifest.

In the control the fifth was started before the power cut.
"""

import shutil
import time

from rig import CONTROL, flag, main


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "backed up")
    time.sleep(0.5)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.power_cut()
    rig.must("salvage", "--yes")
    time.sleep(2)  # For node 4 to save the lost history's manifest.
    rig.kill(*rig.nodes)
    shutil.rmtree(rig.dir)
    rig.dir = backup
    rig.restore("backup", 0, 1, 2, 3)
    rig.start(0, 1, 2, 3)
    rig.await_listening(0, 1, 2, 3)
    rig.must("salvage", "--yes", "--accept-old-folder")
    rig.put(0, "key", 2, "restored")
    if CONTROL:
        rig.start(4)
        assert rig.await_ready(4)
    time.sleep(2)
    if flag("stop"):
        rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(0, 1, 2, 4)
    rig.await_listening(0, 1, 2, 4)
    words = ["resume", "--wait=20"] if flag("stop") else ["salvage", "--yes"]
    return rig.tell(*words) != 0 or rig.ask(0, "GET", "key", seconds=20) != "restored"


main(scenario)
