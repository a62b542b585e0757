"""After a restore by slow clocks and a power cut, a command from the lost history's folder brings back its users.

In the control the clocks are right.
"""

import glob
import os
import re
import shutil

from rig import CONTROL, main, say, until


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = [] if CONTROL else ["env", f"LD_PRELOAD={library}", "FAKETIME=-600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.form()
    rig.snapshot("backup", *rig.nodes)
    lost, backup = rig.dir, shutil.copytree(rig.dir, rig.root / "backup")
    rig.power_cut()
    rig.must("salvage", "--yes")
    rig.must("user", "add", "unwanted", "--role", "reader")
    unwanted = float(re.search(r'serial\W+(\d+)', (lost / "access.json").read_text())[1])
    rig.kill(*rig.nodes)

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *rig.nodes)
    rig.start(*rig.nodes, under=slow)
    rig.await_listening(*rig.nodes)
    rig.must("salvage", "--yes")
    rig.power_cut()
    rig.tell("resume", dir=lost)
    say("node 0 has the list", serial := until(lambda: rig.metrics(0), 30)["pawl_access_serial"])
    return serial == unwanted


main(scenario)
