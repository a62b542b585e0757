"""Node 0 was not restored. It keeps dialling the host that node 2 had in the lost history, and never recovers.

The control has no rebuild after the backup.
"""

import shutil
import time

from rig import CONTROL, ip, main


def scenario(rig):
    rig.form()
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.must("resume")
    if not CONTROL:
        rig.kill(2)
        rig.must("certificate", "--node", 2, "--host", ip(50))
        shutil.copytree(rig.dir / "node-2", rig.root / "node-50")
        rig.start(50)
    time.sleep(2)
    rig.kill(*rig.running)
    shutil.rmtree(rig.dir)
    backup.rename(rig.dir)
    rig.restore("backup", 1, 2, 3, 4)
    rig.start(1, 2, 3, 4)
    rig.must("resume", "--accept-old-folder")
    rig.start(0)
    return not rig.await_ready(0)


main(scenario)
