"""After a restore, a host started one node with the lost history's list of users beside the restored manifest.

A colleague's fast clock had dated that list after the restore, so every node took it. In the control the clock is right.
"""

import glob
import os
import shutil

from rig import CONTROL, Rig, main, say, until

PLANTED = 4


def scenario(rig: Rig) -> bool:
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    fast = [] if CONTROL else ["env", f"LD_PRELOAD={library}", "FAKETIME=+1200", "FAKETIME_DONT_FAKE_MONOTONIC=1"]

    rig.form("abcde")
    rig.put(0, "key", 1, "backed up")
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    assert rig.begin("user", "add", "unwanted", "--role=writer", on=fast).wait() == 0, rig.log("user")
    password = (rig.dir / "clients/unwanted.password").read_text().strip()
    lost = (rig.dir / f"node-{PLANTED}/access.json").read_bytes()
    rig.kill(*rig.nodes)

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    rig.must("salvage", "--yes", "--accept-old-folder")
    rig.kill(PLANTED)
    for folder in rig.dir / f"node-{PLANTED}", rig.state(PLANTED):
        (folder / "access.json").write_bytes(lost)
    rig.start(PLANTED)
    rig.await_listening(PLANTED)

    def is_served(node: int) -> bool:
        try:
            return "backed up" in str(rig.client(node, "unwanted", password)("GET", "key"))
        except OSError:
            return False

    has_read = bool(until(lambda: any(map(is_served, rig.nodes)), 5, 0.2))
    say("the lost user has read:", has_read)
    rig.put(0, "key", 2, "after the restore")
    return has_read or "unwanted" in rig.must("user", "list")


main(scenario)
