"""After a restore of an older backup and then of a newer one, a folder from between the two salvaged five intact disks, and
erased what had been written between the backups. The control restores the newer one both times.
"""

import shutil

from rig import CONTROL, main, say


def scenario(rig):
    def resume_from(name):
        shutil.rmtree(rig.dir)
        shutil.copytree(rig.root / name, rig.dir)
        rig.power_cut(name, *rig.nodes)
        rig.must("resume", "--accept-old-folder")

    rig.form()
    for version, name in enumerate(["older", "newer"], 1):
        rig.put(0, "key", version, name)
        rig.must("stop")
        rig.kill(*rig.nodes)
        rig.snapshot(name, *rig.nodes)
        shutil.copytree(rig.dir, rig.root / name)
        resume_from(name)
    resume_from("newer" if CONTROL else "older")
    copy = shutil.copytree(rig.dir, rig.root / "copy")
    resume_from("newer")
    rig.put(0, "later", 1, "value")
    rig.must("resume", dir=copy)
    rig.power_cut()
    rig.must("salvage", "--yes", dir=copy)
    say("GET key ->", found := rig.ask(0, "GET", "key", seconds=10))
    return found != "newer"


main(scenario)
