"""A volume that was mounted after a salvage had the only copy of a write. The next start deleted its files, and kept none.

The node ran on the bare mount point during the salvage, or with --off was started on it afterwards.
In the control the node is off while the volume is mounted.
"""

import time

from redorig import OLD, restart, write_twice
from rig import CONTROL, flag, main, say, sh, until


def scenario(rig):
    rig.form()
    write_twice(rig)

    say("a power cut. Four disks are old, and the volume of node 4, which has the write, is not mounted")
    rig.kill(*rig.nodes)
    volume = rig.state(4).rename(rig.root / "volume")
    files = list(volume.glob("*.seg"))
    rig.state(4).mkdir(mode=0o700)
    restart(rig, *(OLD if flag("off") else rig.nodes), old=OLD)
    rig.must("salvage", "--yes")
    if flag("off"):
        rig.start(4)
    assert rig.await_ready(4, seconds=30)

    if CONTROL:
        rig.kill(4)
    sh("mount", "--bind", volume, rig.state(4))
    rig.mounts.append(rig.state(4))
    if not CONTROL:
        assert until(lambda: "it will be loaded at the next start" in rig.log("node-4"), 30)
        time.sleep(3)

    say("as docs/salvage.md says: turn off all the nodes, start them, and redo")
    restart(rig, *rig.nodes)
    until(lambda: not any(it.exists() for it in files), 6)
    say("the volume has", sorted(it.name for it in volume.iterdir()), "and had", [it.name for it in files])
    rig.tell("salvage", "--redo", "--yes")
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    return reply != [2, "current"]


main(scenario, 110)
