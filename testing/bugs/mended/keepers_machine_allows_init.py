"""A machine on which the keeper and `pawl status` have watched a serving cluster lets an early folder initialise it again.

Four volumes are not mounted, and the fifth node is off. In the control that machine has also run `pawl resume`.
"""

import os
import shutil
import time

from rig import CONTROL, main, say, until

BLANK = (0, 1, 2, 3)


def scenario(rig):
    planned, start = rig.root / "planned", rig.start

    def copy_and_start(*nodes):
        if not planned.exists():
            shutil.copytree(rig.dir, planned)
        start(*nodes)

    rig.start = copy_and_start
    rig.form()
    rig.put(0, "key", 7, "current")
    os.environ["XDG_STATE_HOME"] = str(rig.root / "keepers-machine")
    keeper = rig.begin("keep")
    assert until((rig.dir / "keeper/notes.json").exists, 10)
    time.sleep(2)
    rig.must("status")
    if CONTROL:
        rig.must("resume")
    keeper.terminate()
    keeper.wait()

    rig.kill(*rig.nodes)
    rig.restore(None, *BLANK)
    rig.start(*BLANK)
    rig.await_listening(*BLANK)
    code = rig.tell("init", dir=planned)
    write = rig.ask(0, "PAWL.SET", "key", 1, "retired", seconds=5 * (code == 0))
    say("a write of version 1:", write)
    return write == "OK"


main(scenario, 100)
