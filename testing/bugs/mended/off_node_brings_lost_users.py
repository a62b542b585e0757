"""A node that was off through a restore brought back the lost history's list of users.

The backup is of live snapshots, and the lost history only changed users, so its manifest is no fork. The restore is made
from another machine, with clocks two hours behind. In the control the clocks are right.
"""

import glob
import os
import shutil
import subprocess
import time

from rig import CONTROL, PAWL, main, say, until


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = [] if CONTROL else ["env", f"LD_PRELOAD={library}", "FAKETIME=-7200", "FAKETIME_DONT_FAKE_MONOTONIC=1"]

    def operate(*words):
        done = subprocess.run([*slow, PAWL, *words, "--dir", rig.dir], input="", capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr

    rig.form("abcdefg")
    replicas = [it["node"] for it in rig.status()["shards"][0]["replicas"]]
    left = max(it for it in rig.nodes if it not in replicas)
    restored, asked = [it for it in rig.nodes if it != left], replicas[2]
    rig.put(0, "key", 1, "backed up")
    time.sleep(1)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.must("user", "add", "unwanted", "--role", "writer")
    unwanted = (rig.dir / "clients/unwanted.password").read_text().strip()
    time.sleep(2)
    rig.kill(*rig.nodes)

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"], ignore_errors=True)
    rig.restore("backup", *restored)
    rig.start(*restored, under=slow)
    rig.await_listening(*restored)
    time.sleep(3)
    operate("salvage", "--yes", "--accept-old-folder")
    operate("user", "add", "wanted", "--role", "writer")
    rig.put(asked, "key", 2, "after the restore")

    def works(user, password=None):
        try:
            return rig.client(asked, user, password)("SET", "other", user)
        except OSError as cause:
            return str(cause)[:40]

    say("before it returns: unwanted", works("unwanted", unwanted), "| wanted", works("wanted"))
    rig.start(left, under=slow)
    until(lambda: works("unwanted", unwanted) == "OK", 8, 0.5)
    operate("resume")
    seen = works("unwanted", unwanted), works("wanted")
    say("after: unwanted", seen[0], "| wanted", seen[1])
    return seen[0] == "OK" or seen[1].startswith("WRONGPASS")


main(scenario)
