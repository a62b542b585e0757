"""One operator's command saved a move's next step and died. A colleague called the move off, and clients wrote on.

The first clock was a minute fast, so that folder's next command put its step in force. In the control it is right.
"""

import glob
import os
import shutil
import signal
from pathlib import Path

from rig import CONTROL, flag, ip, main, say, until

NEW = [5, 6, 7, 8, 9]
SLOW_DISK = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=200ms"]


def scenario(rig):
    rig.form()
    for node, rack in zip(NEW, "abcde", strict=True):
        rig.must("add", ip(node), "--rack", rack)
        rig.install(node)
        rig.start(node)
    rig.await_listening(*NEW)
    rig.put(0, "key", 1, "retired")
    first, second = rig.dir, shutil.copytree(rig.dir, rig.root / "second")

    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    fast = [] if CONTROL else ["env", f"LD_PRELOAD={library}", "FAKETIME=+60", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    tracer = rig.begin("retire", "--yes", "--node=0,1,2,3,4", on=[*SLOW_DISK, *fast])
    assert until(lambda: "committed" in (first / "manifest.json").read_text().lower(), 60, 0.005), rig.log("retire")
    os.kill(int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text()), signal.SIGKILL)

    rig.dir = second
    assert rig.status()["shards"][0]["move"]["stage"] == "joint"
    away = [] if flag("none-away") else NEW
    rig.pause(*away)
    rig.must("rebalance", "--abandon", "--yes")
    rig.put(0, "key", 2, "current")
    rig.tell("resume", "--wait=1", dir=first)
    rig.wake(*away)
    rig.tell("resume", "--wait=1", dir=first)
    say("version 2 was acknowledged, and nodes read", seen := [rig.ask(it, "PAWL.GET", "key", seconds=5) for it in (0, 5)])
    return seen != [[2, "current"]] * 2 or bool(rig.status()["shards"][0].get("move"))


main(scenario)
