"""A machine that did not make the stop resumes it with a node off, asks nothing, and serves retired values.

Ann's machine ran `init`. Bob's machine makes the stop, the backup, and the resume. After a power cut, Ann resumes from the backup,
while the one node with a later disk is off. In the control, Bob's machine ran `init`, and Ann's is refused.
"""

import os
import shutil

from rig import CONTROL, main, say


def scenario(rig):
    def on(machine):
        os.environ["XDG_STATE_HOME"] = str(rig.root / machine)

    on("bob" if CONTROL else "ann")
    rig.form()
    rig.put(0, "key", 1, "retired")
    on("bob")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("old", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.must("resume")
    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    rig.restore("old", 0, 1, 2, 3)
    rig.start(0, 1, 2, 3)
    rig.await_listening(*rig.running)
    on("ann")
    rig.dir = backup
    code, text = rig.pawl("resume")
    say(f"Ann's resume: exit {code}:", text)
    say("GET key ->", found := rig.ask(0, "GET", "key", seconds=5))
    return found == "retired"


main(scenario)
