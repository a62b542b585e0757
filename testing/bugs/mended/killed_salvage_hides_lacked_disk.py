"""A salvage died once the shard served, before its last manifest. Another copy of the folder never learnt what it lacked.

A redo from that copy exited with 0 while the node was off. In the control the first copy makes the redo.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from redorig import OLD, restart, write_twice
from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    colleague = shutil.copytree(rig.dir, rig.root / "colleague")
    write_twice(rig)

    say("a mistaken salvage: four disks are old, and node 4, which has the write, is off")
    restart(rig, *OLD, old=OLD)
    tracer = rig.begin_slowly("salvage", "--yes").pid
    assert until(lambda: rig.ask(0, "GET", "key") == "retired", 60, 0.02)
    os.kill(int(Path(f"/proc/{tracer}/task/{tracer}/children").read_text().split()[0]), signal.SIGKILL)
    time.sleep(1)
    if not CONTROL:
        rig.dir = colleague
        os.environ["XDG_STATE_HOME"] = str(rig.root / "colleagues-machine")
    rig.must("resume")

    restart(rig, *OLD)
    if rig.tell("salvage", "--redo", "--yes") != 0:
        restart(rig, *rig.nodes)
        code, text = rig.pawl("salvage", "--redo", "--yes")
        if code != 0:
            rig.must("salvage", "--redo", "--yes", "--since", text.split("add --since ")[1].split(",")[0])
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    # That folder cannot rule out a reset, so no version wins.
    if not CONTROL and str(reply).startswith("LOST"):
        return rig.import_history(2, "key") != ["current"]
    return reply != [2, "current"]


main(scenario, 110)
