"""A restore on another machine lost to a recent salvage if the nodes' clocks were behind.

A node or a folder of the lost history then brought back its users. Here they return while the cluster serves, and the node
again in a power cut. In the control the clocks are right.
"""

import glob
import os
import shutil
from functools import partial

from rig import CONTROL, main, until


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = [] if CONTROL else ["env", f"LD_PRELOAD={library}", "FAKETIME=-600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.form()
    rig.put(0, "key", 1, "backed up")
    rig.snapshot("backup", *rig.nodes)
    lost, backup, restored = rig.dir, shutil.copytree(rig.dir, rig.root / "backup"), [0, 1, 2, 3]
    rig.power_cut()
    rig.must("salvage", "--yes")
    rig.must("user", "add", "unwanted", "--role", "reader")
    rig.put(0, "key", 2, "unwanted")
    rig.kill(*rig.nodes)
    for name in "manifest.json", "access.json":  # As it would have saved them in a moment.
        shutil.copy(lost / "node-4" / name, rig.state(4))

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *restored)
    rig.start(*restored, under=slow)
    rig.await_listening(*restored)
    rig.must("salvage", "--yes", "--accept-old-folder")

    def serials():
        return [until(partial(rig.metrics, node), 30)["pawl_access_serial"] for node in restored]

    def statements():
        return [(backup / name).read_text() for name in ("manifest.json", "access.json")]

    before = serials(), statements()

    def meet():
        def heard():
            return rig.log("node-4").count("another history")

        count = heard()
        rig.start(4)
        assert until(lambda: heard() > count or serials() != before[0], 30), rig.log("node-4")

    meet()
    rig.tell("resume")
    rig.tell("resume", "--wait=1", dir=lost)
    if (serials(), statements()) != before:
        return True
    assert until(lambda: "a restore has left behind" in rig.pawl("status")[1], 30)

    rig.kill(*rig.nodes)
    for node in restored:
        shutil.copy(backup / "node-0/access.json", rig.state(node))
    rig.start(*restored, under=slow)
    rig.await_listening(*restored)
    meet()
    if (serials(), statements()) != before:
        return True
    # Node 4 runs, so only a yes that is typed after the report leaves out its disk.
    assert "LEFT OUT" in rig.pawl("salvage", "--yes")[1]
    keyboard, terminal = os.openpty()
    os.write(keyboard, b"yes\n")
    assert rig.begin("salvage", stdin=terminal).wait(60) == 0, rig.log("salvage")
    if rig.ask(4, "GET", "key") == "unwanted" or rig.ask(0, "GET", "key") != "backed up":
        return True
    # As `pawl status` says to do.
    rig.must("resume", "--accept-old-folder")
    return rig.ask(4, "GET", "key", seconds=20) != "backed up" or "unwanted" in rig.must("user", "list")


main(scenario)
