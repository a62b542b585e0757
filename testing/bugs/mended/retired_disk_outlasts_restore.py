"""After a restore from before its retirement, node 0 is started as it is, and exits as retired. The control has no retirement."""

import shutil
import time

from rig import CONTROL, main, say


def scenario(rig):
    rig.form("abcdef", shards=3)
    rig.put(1, "key", 1, "backed up")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.must("resume")
    rig.put(1, "key", 2, "lost")
    if not CONTROL:
        rig.must("retire", "--node", 0, "--yes")
        rig.running[0].wait(15)
    time.sleep(1)
    rig.kill(*rig.nodes)
    shutil.rmtree(rig.dir)
    backup.rename(rig.dir)
    rig.restore("backup", *rig.nodes[1:])
    rig.start(*rig.nodes[1:])
    rig.must("resume", "--accept-old-folder")
    rig.start(0)
    if not rig.await_ready(0):
        say(rig.log("node-0").splitlines()[-1])
        return True
    return rig.ask(0, "GET", "key", seconds=5) != "backed up"


main(scenario)
