"""A restored node that had been off took a lost list of users from an unrestored one, and carried it into the restored history.

A colleague's fast clock had dated that list after the restore. In the control the clock is right.
"""

import glob
import os
import shutil

from rig import CONTROL, main, say, until

RESTORED, LATE = [0, 1, 2, 3], [4, 5]


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    fast = [] if CONTROL else ["env", f"LD_PRELOAD={library}", "FAKETIME=+1200", "FAKETIME_DONT_FAKE_MONOTONIC=1"]

    def serial(node):
        return rig.metrics(node).get("pawl_access_serial")

    rig.form("abcdef")
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    assert rig.begin("user", "add", "unwanted", "--role=writer", on=fast).wait() == 0, rig.log("user")
    rig.kill(*rig.nodes)
    shutil.copy(rig.dir / "node-4/access.json", rig.state(4))

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *RESTORED, 5)
    rig.start(*RESTORED)
    rig.await_listening(*RESTORED)
    rig.must("salvage", "--yes", "--accept-old-folder")
    restored = serial(0)
    # Node 5 must say hello with the backup's list, and have the lost one before the manifest comes. That is a race.
    for _ in range(6):
        rig.start(4)
        rig.await_listening(4)
        rig.start(5)
        rig.await_listening(5)
        if until(lambda: serial(0) != restored, 1.5):
            break
        rig.kill(*LATE)
        rig.restore("backup", 5)
    say("the restored nodes' list has changed:", has_changed := serial(0) != restored)
    return has_changed or "unwanted" in rig.must("user", "list")


main(scenario)
