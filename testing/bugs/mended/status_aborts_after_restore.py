"""After a restore from before `pawl add`, the commands of a folder that knew the added node aborted. The control adds none."""

import shutil

from rig import CONTROL, ip, main


def scenario(rig):
    rig.form()
    homes = [rig.dir, *(rig.root / f"node-{it}" for it in rig.nodes)]
    rig.must("stop")
    rig.kill(*rig.nodes)
    for home in homes:
        shutil.copytree(home, f"{home}.backup")
    rig.start(*rig.nodes)
    rig.must("resume")
    if not CONTROL:
        rig.must("add", ip(5), "--rack", "f")
    second = shutil.copytree(rig.dir, rig.root / "second")

    rig.kill(*rig.nodes)
    for home in homes:
        shutil.rmtree(home)
        shutil.move(f"{home}.backup", home)
    rig.start(*rig.nodes)
    rig.must("resume", "--accept-old-folder")
    return any([rig.tell("status", dir=second / "observer"), rig.tell("status", dir=second), rig.tell("resume", dir=second)])


main(scenario)
