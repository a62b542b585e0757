"""A cluster is salvaged, and then restored while the nodes' clocks are ten minutes behind.

The lost history outranked the restored one, so a node that returned from it brought back a user. In the control the clocks
are right.
"""

import glob
import shutil
import time

from rig import CONTROL, main, say


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = ["env", f"LD_PRELOAD={library}", "FAKETIME=-600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.form()
    rig.put(0, "key", 1, "backed up")
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")

    def salvage(nodes, under):
        rig.kill(*rig.nodes)
        rig.restore("backup", *nodes)
        rig.start(*nodes, under=under)
        rig.await_listening(*nodes)
        assert "Salvaged" in rig.must("salvage", "--yes", "--accept-old-folder")

    salvage(rig.nodes, [])
    rig.must("user", "add", "unwanted", "--role", "reader")
    rig.put(0, "key", 2, "unwanted")
    time.sleep(1)  # For node 4 to save the list.

    rig.dir = backup
    salvage([0, 1, 2, 3], [] if CONTROL else slow)
    rig.start(4)
    rig.await_ready(4)
    found = rig.ask(4, "GET", "key", seconds=10)
    rig.tell("resume")
    users = rig.must("user", "list")
    say("once node 4 is back, GET key ->", found, "and the users are:", users)
    return found != "backed up" or "unwanted" in users


if __name__ == "__main__":
    main(scenario)
