"""A colleague erases a prefix from another copy of the folder, with no flag. The keeper notes the new epoch on every disk.
After a rollback to before that, `pawl salvage --yes` in the keeper's folder ignores those notes, and still has its receipt.
It serves retired versions and the erased register.

With --stop, the colleague makes a planned stop and resumes. In the control the colleague does nothing.
"""

import shutil
import subprocess
import time

from rig import CONTROL, PAWL, flag, main, say

KEYS = [f"key{index}" for index in range(12)]


def scenario(rig):
    rig.form(shards=3)
    keeper = rig.begin("keep")
    for key in [*KEYS, "departed:1"]:
        rig.put(0, key, 1, "retired")
    time.sleep(1.5)
    rig.snapshot("old", *rig.nodes)
    folder = shutil.copytree(rig.dir, rig.root / "colleague")

    def colleague(*words):
        state = f"XDG_STATE_HOME={rig.root}/colleagues-machine"
        subprocess.run(["env", state, PAWL, *words, "--dir", folder], check=True, capture_output=True, timeout=60)

    if not CONTROL and flag("stop"):
        colleague("stop")
        rig.kill(*rig.nodes)
        rig.start(*rig.nodes)
        colleague("resume")
    elif not CONTROL:
        colleague("erase", "departed:", "--yes")
    for key in KEYS:
        rig.put(0, key, 2, "current")
    time.sleep(4)

    assert keeper.poll() is None
    rig.kill(*rig.nodes)
    rig.snapshot("latest", *rig.nodes)
    rig.power_cut("old", *rig.nodes)
    code, text = rig.pawl("salvage", "--yes")
    say(f"salvage: exit {code}:\n{text}")
    if code != 0:
        say("the operator uses the newest copy of the folder, and the nodes' latest disks")
        rig.power_cut("latest", *rig.nodes)
        (rig.must if CONTROL else colleague)("salvage", "--yes")
    replies = [rig.ask(0, "PAWL.GET", key, seconds=10) for key in KEYS]
    say(f"{replies.count([1, 'retired'])} of {len(KEYS)} keys have the retired version")
    say("departed:1 reads", rig.ask(0, "PAWL.GET", "departed:1", seconds=10))
    return replies != [[2, "current"]] * len(KEYS)


main(scenario, 110)
