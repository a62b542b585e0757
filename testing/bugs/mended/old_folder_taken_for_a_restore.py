"""At a terminal, `resume` with an old folder and equally old disks served a retired value without a question.

The same machine had made the later resume. The operator answers no. In the control there was no later resume.
"""

import os
import pty
import shutil

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("old", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    if not CONTROL:
        rig.start(*rig.nodes)
        rig.must("resume")
        rig.put(0, "key", 2, "current")
        rig.kill(*rig.nodes)
    rig.dir = backup
    rig.restore("old", *rig.nodes)
    rig.start(*rig.nodes)

    def resume(answer):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, answer)
        return rig.begin("resume", stdin=terminal).wait(60)

    say("after a no, pawl resume: exit", code := resume(b"no\n"), rig.log("resume"))
    assert resume(b"yes\n") == 0 and rig.ask(0, "GET", "key", seconds=10) == "retired"
    return code != (0 if CONTROL else 1)


main(scenario)
