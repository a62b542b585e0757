"""A redo passed over the only true disk, since the mistaken salvage's folder was a backup that lacked that disk's epoch.

The folder lacks an erasure, or with --stop a colleague's stop and resume. In the control it lacks nothing.
"""

import shutil
import subprocess
import time

from rig import CONTROL, PAWL, flag, main, say

OLD = (0, 1, 2, 3)
KEYS = [f"key{index}" for index in range(12)]


def scenario(rig):
    rig.form(shards=3)
    for key in [*KEYS, "departed:1"]:
        rig.put(0, key, 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *OLD)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    if not CONTROL and flag("stop"):
        colleague = ["env", f"XDG_STATE_HOME={rig.root}/colleagues-machine", PAWL]
        subprocess.run([*colleague, "stop", "--dir", rig.dir], check=True, capture_output=True, timeout=60)
        rig.kill(*rig.nodes)
        rig.start(*rig.nodes)
        subprocess.run([*colleague, "resume", "--dir", rig.dir], check=True, capture_output=True, timeout=60)
    elif not CONTROL:
        rig.must("erase", "departed:", "--yes")
    for key in KEYS:
        rig.put(0, key, 2, "current")
    time.sleep(1)

    say("a mistaken salvage from the folder's backup: four disks are old, and node 4, which has the writes, is off")
    rig.kill(*rig.nodes)
    shutil.rmtree(rig.dir)
    backup.rename(rig.dir)
    rig.restore("old", *OLD)
    rig.start(*OLD)
    rig.await_listening(*OLD)
    time.sleep(1.5)
    assert rig.tell("salvage", "--yes", "--accept-old-folder") == 0
    rig.start(4)
    rig.await_ready(4, seconds=8)
    say("status:", " | ".join(rig.pawl("status")[1].splitlines()[4:]))

    say("the redo")
    rig.power_cut()
    code, text = rig.pawl("salvage", "--redo", "--yes")
    say(f"salvage --redo: exit {code}:\n{text}")
    if code != 0 and rig.tell("salvage", "--redo", "--yes", "--other-history=keep") != 0:
        return True
    replies = [rig.ask(0, "PAWL.GET", key, seconds=10) for key in KEYS]
    say(f"after the redo, {replies.count([1, 'retired'])} of {len(KEYS)} keys have the retired version")
    return replies != [[2, "current"]] * len(KEYS)


main(scenario, 110)
