"""The folder's backup has a reset that was cut short. It is finished, the register is reset again, and then the folder is lost in a power cut.
`resume --accept-old-folder` is given before the nodes are up, and again after. The salvage then puts the first reset in force once more.

The control gives the command only once the nodes are up.
"""

import os
import shutil
import time
from pathlib import Path

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 900, "mistake")
    reset = rig.begin_slowly("reset", "--yes", "--version=8", "key", "first")
    assert until(lambda: rig.ledger().get("reset"), 20, 0.005)
    os.kill(int(Path(f"/proc/{reset.pid}/task/{reset.pid}/children").read_text()), 9)
    reset.wait()
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.must("resume")
    rig.must("reset", "--yes", "--version=7", "key", "second")
    assert rig.ask(0, "PAWL.GET", "key", seconds=5) == [7, "second"]

    rig.kill(*rig.nodes)
    rig.dir = backup
    if not CONTROL:
        rig.tell("resume", "--accept-old-folder", "--wait", 1)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    time.sleep(1.5)
    say(rig.pawl("resume", "--accept-old-folder", "--no-clone-safe")[1].splitlines()[0])
    rig.tell("salvage", "--yes")
    say(seen := rig.ask(0, "PAWL.GET", "key", seconds=5))
    return seen != [7, "second"]


main(scenario)
