"""An operator's machine lost its network at a prompt, and a colleague made the same move. The first then said yes, and
signed the old placement with the present date. The control has the network back before the yes.
"""

import os
import pty
import shutil
import time

from rig import CONTROL, ip, main, say, until

LAPTOP = 6


def scenario(rig):
    rig.form(shards=8)
    rig.must("add", ip(5), "--rack", "a")
    rig.install(5)
    rig.start(5)
    rig.await_listening(5)
    colleague = shutil.copytree(rig.dir, rig.root / "colleague")
    keyboard, terminal = pty.openpty()
    first = rig.begin("retire", "--node=0", "--wait=5", on=rig.machine(LAPTOP), stdin=terminal)
    assert until(lambda: "go ahead" in rig.log("retire"), 20), rig.log("retire")
    rig.cut([LAPTOP], list(range(6)))
    rig.must("retire", "--node=0", "--yes", dir=colleague)
    keys = [f"key-{it}" for it in range(40)]
    for key in keys:
        rig.put(5, key, 7, "current")

    if CONTROL:
        rig.mend()
    os.write(keyboard, b"yes\n")
    time.sleep(4)
    rig.mend()
    assert until(lambda: first.poll() is not None, 60), rig.log("retire")
    say("the first command ended with:", rig.log("retire")[-300:])
    rig.tell("resume")
    return any(rig.ask(5, "PAWL.GET", key, seconds=5) != [7, "current"] for key in keys)


main(scenario)
