"""After a restore by slow clocks and a power cut, a command from the lost history's folder brought back its users.
So did a node of that history that had only been paused.

In the control the clocks are right.
"""

import glob
import os
import re
import shutil

from rig import CONTROL, ip, main, say, until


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
    assert until(lambda: rig.metrics(4).get("pawl_access_serial") == unwanted, 30)
    rig.pause(4)
    rig.rule(f"ip daddr {ip(4)} drop")
    rig.nodes.remove(4)
    rig.kill(*rig.nodes)

    rig.dir = backup
    shutil.rmtree(os.environ["XDG_STATE_HOME"])
    rig.restore("backup", *rig.nodes)
    rig.start(*rig.nodes, under=slow)
    rig.await_listening(*rig.nodes)
    rig.must("salvage", "--yes", "--accept-old-folder")
    rig.power_cut()

    def has_lost_list():
        return until(lambda: any(rig.metrics(node).get("pawl_access_serial") == unwanted for node in rig.nodes), 4)

    for command in ["resume"], ["salvage", "--yes"], ["user", "add", "other", "--role", "reader"]:
        if rig.tell(*command, dir=lost) == 0:
            return True
    say("after the folder's commands, a node has the lost list:", by_folder := has_lost_list())
    rig.mend()
    rig.wake(4)
    say("after the paused node has woken:", by_node := has_lost_list())
    rig.kill(4)
    if by_folder or by_node:
        return True
    rig.must("salvage", "--yes")
    return "unwanted" in rig.must("user", "list")


main(scenario)
