"""A second folder's salvage asked about keys that the first had erased, and with old disks undid its erasure and its reset.

In the control the first folder salvages.
"""

import shutil

from rig import CONTROL, main, say, short

MENDED = "mended".ljust(4000, ".")


def scenario(rig, later_resets=0):
    rig.form()
    rig.put(0, "departed:key", 6, "erased")
    rig.put(0, "raised", 9, "mistake")
    rig.snapshot("old", *rig.nodes)
    rig.power_cut()
    rig.must("salvage", "--yes")
    folder = rig.dir if CONTROL else shutil.copytree(rig.dir, rig.root / "copy")
    rig.must("erase", "departed:", "--yes")
    rig.must("reset", "raised", MENDED, "--version", 4, "--yes")
    for number in range(later_resets):
        rig.must("reset", f"other{number}", "x" * 4000, "--version", 1, "--yes")
    rig.must("resume", dir=folder)
    manifest = (folder / "manifest.json").read_text()
    assert not any(it in manifest or it.encode().hex() in manifest for it in ("departed", "raised", "mended"))

    rig.power_cut("old", 4)
    is_asked = rig.tell("salvage", "--dry-run", dir=folder) != 0
    rig.power_cut("old", *rig.nodes)
    code, text = rig.pawl("salvage", "--yes", "--accept-loss", dir=folder)
    if code != 0:
        assert later_resets and not CONTROL and "cannot repeat" in text, text
        rig.must("salvage", "--yes", "--accept-loss")
    say("after a salvage of old disks:", short(found := rig.ask(0, "MGET", "departed:key", "raised", seconds=10)))
    return is_asked or found != [None, MENDED]


if __name__ == "__main__":
    main(scenario)
