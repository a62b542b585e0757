"""Without a terminal, `resume` from an old copy of the operator's folder served a retired value, if no disk in sight was later.

The operator's folder and the disks go back to a planned stop. The one true disk is off, or the later folder is still in its
place, or both. The control keeps the newest folder.
"""

import os
import shutil

from rig import CONTROL, main, say


def scenario(rig, elsewhere=False):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("old", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    rig.must("resume")
    rig.put(0, "key", 2, "current")
    if elsewhere:
        shutil.rmtree(os.environ["XDG_STATE_HOME"])
    for nodes, is_replaced in (rig.nodes, False), (rig.nodes[:4], False), (rig.nodes[:4], True):
        rig.kill(*rig.nodes)
        rig.restore("old", *nodes)
        rig.start(*nodes)
        rig.await_listening(*nodes)
        if is_replaced and not CONTROL:
            shutil.rmtree(rig.dir)
            backup = backup.rename(rig.dir)
        code, text = rig.pawl("resume", dir=rig.dir if CONTROL else backup)
        if code == 0:
            say("after the resume:", reply := rig.ask(0, "PAWL.GET", "key", seconds=20))
            return reply == [1, "retired"]
        assert CONTROL or "no shard was opened" in text, text
    assert CONTROL or (rig.tell("resume", "--accept-old-folder") == 0 and rig.ask(0, "GET", "key", seconds=20) == "retired")
    return False


if __name__ == "__main__":
    main(scenario)
