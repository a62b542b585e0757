"""Erasures and resumes swelled the manifest for every shard. A folder that caught up took them for salvages, and asked
whether to redo one. The control makes none.
"""

import shutil

from rig import CONTROL, main, say


def scenario(rig):
    def resume():
        rig.must("stop")
        rig.power_cut()
        rig.must("resume")
        return (rig.dir / "manifest.json").stat().st_size

    rig.form(shards=32)
    rig.put(0, "m:key", 1, "erased")
    before = resume()
    rig.snapshot("old", 4)
    copy = shutil.copytree(rig.dir, rig.root / "copy")
    grown = 0
    if not CONTROL:
        rig.must("erase", "m:", "--yes")
        say("the manifest has grown by", grown := resume() - before)
    rig.must("resume", dir=copy)
    rig.power_cut("old", 4)
    if rig.tell("salvage", "--yes", dir=copy):
        return True
    return grown > 1000 or rig.ask(4, "EXISTS", "m:key", seconds=10) != int(CONTROL)


main(scenario)
