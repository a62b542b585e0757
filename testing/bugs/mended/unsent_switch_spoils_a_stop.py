"""A rotation's switch that was saved and never sent reaches the nodes after a colleague's stop. No honest disk then matches it.

In the control the rotation is killed one manifest earlier.
"""

import os
import signal
from pathlib import Path

from keyrig import copy, deliver, through
from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "value")
    assert rig.pawl("rotate-keys", "--yes")[0] == 3
    colleague = copy(rig)
    deliver(rig, rig.dir)
    manifest = (rig.dir / "manifest.json").read_text
    seen, tracer = {manifest()}, rig.begin_slowly("rotate-keys", "--yes")
    assert until(lambda: seen.add(manifest()) or len(seen) == (2 if CONTROL else 3), 60, 0.005)
    os.kill(int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text()), signal.SIGKILL)

    rig.must("stop", dir=colleague)
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    rig.tell("rotate-keys", "--yes")
    if until(lambda: rig.tell("resume", dir=colleague) == 0, 5, 2):
        say("it reads", found := rig.ask(0, "GET", "key", seconds=10))
        through(rig)
        return found != "value"
    say(*rig.pawl("salvage", "--yes", dir=colleague))
    return True


main(scenario)
