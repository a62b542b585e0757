"""A redo asked for the disk of node 4, and accepted the folder of a machine that had left before the salvage.

The disk that the salvage lacked was that of its successor, node-5. In the control that folder is given at once.
"""

import time

from redorig import OLD, add, await_writes_reaching, restart, write_twice
from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    add(rig, 5, "--spare")
    add(rig, 6, "--spare")
    rig.put(0, "other", 1, "value")
    time.sleep(0.5)
    rig.kill(4)
    rig.must("replace", "--node", 4, "--with", 5, "--yes")
    await_writes_reaching(rig, 5)
    write_twice(rig)

    say("a power cut. Four disks are old, and node 4, which has the write and runs from node-5, is replaced again")
    restart(rig, *OLD, 6, old=OLD)
    rig.must("salvage", "--yes")
    rig.must("replace", "--node", 4, "--yes")

    restart(rig, *OLD, 6)
    code, text = rig.pawl("salvage", "--redo", "--yes")
    assert code != 0 and "then ran from node-5" in text, text
    if CONTROL or rig.tell("salvage", "--redo", "--yes", "--disk", rig.root / "node-4") != 0:
        rig.must("salvage", "--redo", "--yes", "--disk", rig.root / "node-5")
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    return reply != [2, "current"]


main(scenario, 110)
