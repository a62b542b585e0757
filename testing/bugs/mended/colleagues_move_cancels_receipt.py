"""After a colleague's rebalance, the keeper cancels its machine's receipt, though no epoch was opened and its notes count.
A salvage of intact disks is then refused as a possible restore. The control has no keeper.
"""

import shutil
import subprocess
import time

from rig import CONTROL, PAWL, ip, main, say


def scenario(rig):
    rig.form("abcdefgh", shards=4)
    rig.must("add", ip(8), "--rack", "i")
    rig.install(8)
    rig.start(8)
    rig.nodes.append(8)
    rig.await_listening(8)
    if not CONTROL:
        rig.begin("keep")
    rig.put(0, "key", 1, "value")
    colleague = shutil.copytree(rig.dir, rig.root / "colleague")
    time.sleep(1)
    state = f"XDG_STATE_HOME={rig.root}/colleagues-machine"
    subprocess.run(["env", state, PAWL, "rebalance", "--yes", "--dir", colleague], check=True, capture_output=True, timeout=60)
    time.sleep(3)
    if not CONTROL:
        print(rig.log("keep"))
    rig.power_cut()
    code, text = rig.pawl("salvage", "--yes")
    say(f"salvage: exit {code}:\n{text}")
    return code != 0


main(scenario, 110)
