"""After a restore by slow clocks and a power cut, the lost history won if it had moved to nodes that were never turned off.

In the control they are turned off, as the guide says.
"""

import glob
import os
import shutil

from rig import CONTROL, ip, ips, main, say, until

ADDED = [5, 6, 7, 8]


def scenario(rig):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = ["env", f"LD_PRELOAD={library}", "FAKETIME=-600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.form()
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.power_cut()
    rig.must("salvage", "--yes")
    for node, rack in zip(ADDED, "abcd", strict=True):
        rig.must("add", ip(node), "--rack", rack)
        rig.install(node)
        rig.start(node)
        rig.await_listening(node)
    rig.must("retire", "--node=0,1,2,3", "--yes")
    rig.kill(*rig.nodes, *ADDED * CONTROL)
    rig.rule(f"ip saddr {ips(ADDED)} ip daddr != {ips(ADDED)} drop")

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *rig.nodes)
    rig.start(*rig.nodes, under=slow)
    rig.await_listening(*rig.nodes)
    rig.must("salvage", "--yes", "--accept-old-folder")
    rig.put(0, "key", 1, "after the restore")
    rig.power_cut()
    rig.mend()
    is_lost = until(lambda: rig.ask(4, "GET", "key") is None, 30)
    say("GET key ->", rig.ask(4, "GET", "key"))
    return is_lost


main(scenario)
