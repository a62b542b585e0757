"""Without a terminal, `resume` from an old copy of the operator's folder served a retired value, if no disk in sight was later.

The operator's folder and four disks go back to a planned stop, and the one true disk is off. The control keeps the newest folder.
"""

import os
import shutil

from rig import CONTROL, main, say


def scenario(rig, elsewhere=False):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("old", 0, 1, 2, 3)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    rig.must("resume")
    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    rig.restore("old", 0, 1, 2, 3)
    rig.start(0, 1, 2, 3)
    rig.await_listening(0, 1, 2, 3)
    if elsewhere:
        shutil.rmtree(os.environ["XDG_STATE_HOME"])
    code, text = rig.pawl("resume", dir=rig.dir if CONTROL else backup)
    if code != 0:
        assert not CONTROL and "no shard was opened" in text, text
        return False
    reply = rig.ask(0, "PAWL.GET", "key", seconds=20)
    say("after the resume:", reply)
    return reply == [1, "retired"]


if __name__ == "__main__":
    main(scenario)
