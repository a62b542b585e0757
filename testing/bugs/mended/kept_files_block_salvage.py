"""Kept files filled a disk that a salvage needed, and `salvage --no-redo --yes` refused for lack of room.

In the control that command is given just before the power cut.
"""

import time

from redorig import restart
from rig import CONTROL, main, say, until


def is_failing(rig):
    return any(it["alarm"] == "disk-failing" for it in rig.status()["alarms"])


def scenario(rig):
    rig.form()
    rig.give_small_disk(4, 30)
    rig.load(4000, 4000)
    time.sleep(2)

    say("a correct salvage without node 4, which returns and keeps its disk")
    restart(rig, 0, 1, 2, 3)
    rig.must("salvage", "--yes")
    rig.start(4)
    assert rig.await_ready(4, seconds=30)
    rig.load(4000, 4000, version=2)
    rig.load(4000, 4000, version=3)
    assert until(lambda: is_failing(rig), 30), "the disk did not fill"
    if CONTROL:
        rig.must("salvage", "--no-redo", "--yes")
        assert until(lambda: not is_failing(rig) and rig.ready(4, "/readyz/disk"), 40)

    say("another power cut, after which node 3 stays off")
    restart(rig, 0, 1, 2, 4)
    for _ in range(3):
        if rig.tell("salvage", "--no-redo", "--yes") == 0:
            return rig.ask(0, "PAWL.GET", "key0", seconds=10)[0] != 3
        time.sleep(3)
    say("node 4 still has", len(list(rig.state(4).glob("*.kept"))), "kept files")
    return True


main(scenario, 110)
