"""One operator's command saves a move's next step and dies. A colleague calls the move off while another shard is halted.

That manifest was not dated, so the first folder's next command put its step in force, and the moving shard halted too.
In the control the colleague salvages the halted shard first.
"""

import os
import shutil
import signal
from pathlib import Path

from rig import CONTROL, main, say, until

OTHERS = [10, 11, 12, 13, 14]


def scenario(rig, restarts=False, holder=None):
    (rig.root / "placement").write_text(str([OTHERS, [0, 1, 2, 3, 4]]))
    rig.form(racks="abcde" * 3, shards=2, flags=["--placement", rig.root / "placement", "--notaries=0"])
    first, second = rig.dir, shutil.copytree(rig.dir, rig.root / "second")
    tracer = rig.begin_slowly("retire", "--yes", "--node=0,1,2,3,4")
    assert until(lambda: "committed" in (first / "manifest.json").read_text().lower(), 60, 0.005), rig.log("retire")
    os.kill(int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text()), signal.SIGKILL)

    for node in range(10 * restarts):
        rig.kill(node)
        if node == holder:  # As if the step had reached this one alone.
            shutil.copy(first / "manifest.json", rig.state(node))
            continue
        rig.start(node)
        assert rig.await_ready(node, seconds=30)
    rig.dir = second
    rig.kill(*OTHERS)
    rig.start(*OTHERS)
    rig.await_listening(*OTHERS)
    rig.tell("resume", "--accept-old-folder")
    if CONTROL:
        rig.must("salvage", "--yes")
    rig.must("rebalance", "--abandon", "--yes")
    rig.put(0, "key", 2, "current")
    if holder:
        rig.start(holder)
        rig.await_listening(holder)
    rig.tell("resume", "--wait=1", dir=first)
    say("the shard that was moving reads", seen := rig.ask(0, "GET", "key", seconds=5))
    return seen != "current" or bool(rig.status()["shards"][1].get("move"))


if __name__ == "__main__":
    main(scenario)
