"""A restore was run by a clock that was two days behind, and node 0 shared that clock, so it was not refused.

The lost history's manifest then outranked the restored one, and shards halted or read acknowledged keys as nil.
In the control only the operator's clock is wrong. With --error=-60 the clock is too nearly right to be refused.
"""

import glob
import shutil

from rig import CONTROL, ip, main, option, say, until

KEYS = [f"key{it}" for it in range(40)]


def scenario(rig):
    rig.form(shards=8)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    added, restored = [5, 6, 7], [0, 1, 2, 3]
    for node in added:
        rig.must("add", ip(node))
        rig.install(node)
        rig.start(node)
    rig.await_listening(*added)
    rig.must("rebalance", "--yes")

    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    slow = ["env", f"LD_PRELOAD={library}", f"FAKETIME={option('error', '-2d')}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.pause(4, *added)
    rig.rule(f"ip daddr {ip(4)} tcp flags syn drop")  # A salvage would otherwise see that it runs.
    rig.kill(*restored)
    rig.restore("backup", *restored)
    rig.dir = backup
    shutil.rmtree(rig.root / "operator-state", ignore_errors=True)  # The restore is made on another machine.
    rig.start(0, under=[] if CONTROL else slow)
    rig.start(1, 2, 3)
    rig.await_listening(*restored)
    if rig.begin("salvage", "--yes", "--accept-old-folder", on=slow).wait():
        assert "Set whichever is wrong" in rig.log("salvage"), rig.log("salvage")
        assert until(lambda: "Salvaged" in rig.pawl("salvage", "--yes", "--accept-old-folder")[1], 30)
    for key in KEYS:
        rig.put(1, key, 2, "current")

    rig.mend()
    rig.wake(4, *added)
    until(lambda: all("exits for good" in rig.log(f"node-{node}") for node in added), 15)
    say("the keys read", seen := {str(rig.ask(1, "GET", key, seconds=1))[:11] for key in KEYS})
    return seen != {"current"}


main(scenario)
