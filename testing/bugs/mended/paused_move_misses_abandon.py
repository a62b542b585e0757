"""A move's command is paused just as it has saved Committed. A colleague signs an abandonment, which is never sent.

Once it wakes, the command must outrank that before it signs Handover. In the control nobody abandons the move.
"""

import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

from rig import CONTROL, ip, main, say, until

TURN_S = 10


def manifest(folder):
    text = json.dumps(json.loads((folder / "manifest.json").read_text())).lower()
    return int(re.search(r'serial\W+(\d+)', text)[1]), text


def child_of(tracer):
    return int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text())


def scenario(rig, restarts=False):
    rig.form()
    rig.must("add", ip(5), "--rack", "a")
    rig.install(5)
    rig.start(5)
    rig.await_listening(5)
    first, second = rig.dir, shutil.copytree(rig.dir, rig.root / "second")
    mover = rig.begin_slowly("retire", "--yes", "--node=0")
    assert until(lambda: "committed" in manifest(first)[1], 60, 0.005), rig.log("retire")
    os.kill(child_of(mover), signal.SIGSTOP)
    time.sleep(TURN_S + 1)

    rig.dir = second
    if not CONTROL:
        colleague = rig.begin_slowly("rebalance", "--abandon", "--yes")
        assert until(lambda: manifest(second)[0] > manifest(first)[0], 60, 0.005), rig.log("rebalance")
        os.kill(child_of(colleague), signal.SIGKILL)

    for node in [*rig.nodes, 5] * restarts:
        rig.kill(node)
        rig.start(node)
        assert rig.await_ready(node, seconds=30)
    os.kill(child_of(mover), signal.SIGCONT)
    seen = [manifest(first)]
    assert until(lambda: seen.append(manifest(first)) or "handover" in seen[-1][1], 60, 0.005), rig.log("retire")
    say("Handover followed serial", seen[-2][0], "and the colleague has", manifest(second)[0])
    return seen[-2][0] < manifest(second)[0]


if __name__ == "__main__":
    main(scenario)
