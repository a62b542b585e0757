"""With majorities, `resume` from an old copy of the folder began no history, and said nothing of a restore, on the machine
that made the later resume. It needed only nodes that finish booting just after the command has stopped waiting.

In the control every node is up from the start.
"""

import shutil

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form("aabbcdef", notaries=True)
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("old", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    rig.must("resume")
    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    rig.restore("old", *rig.nodes)

    late = [] if CONTROL else [0, 2, 3]
    early = [it for it in rig.nodes if it not in late]
    rig.start(*early)
    rig.await_listening(*early)
    if late:  # This only widens the window, which is as long as the admissions take.
        rig.cut([1], [5, 6, 7])
    rig.dir = backup
    manifest = (backup / "manifest.json").read_text
    before, resume = manifest(), rig.begin("resume", "--wait=1")
    assert until(lambda: manifest() != before or resume.poll() is not None, 30, 0.005)
    rig.start(*late)
    rig.await_listening(*late)
    rig.mend()
    say(f"pawl resume: exit {resume.wait()}:", rig.log("resume"))
    say("it reads", found := rig.ask(1, "GET", "key", seconds=5))
    return found == "retired" and "RESTORE" not in rig.log("resume")


main(scenario)
