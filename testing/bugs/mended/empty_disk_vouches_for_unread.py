"""`resume` from an old operator's folder served a retired value, though three disks in sight had the later write.

Those three cannot be read, and say so. Node 0 was off for the later write. Node 1's disk is empty, and then as it was
at the stop. In the control node 1 keeps its disk.
"""

import os
import shutil

from rig import CONTROL, main, say

UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    old = shutil.copytree(rig.dir, rig.root / "old")  # The backup that the runbook asks for.
    unspent = shutil.copytree(os.environ["XDG_STATE_HOME"], rig.root / "unspent")
    rig.kill(*rig.nodes)
    rig.snapshot("stopped", 1)
    rig.start(1, 2, 3, 4)
    rig.must("resume")
    rig.put(1, "key", 2, "current")
    os.environ["XDG_STATE_HOME"] = str(unspent)  # A machine without the stop's receipt would refuse for that.
    for disk in (None, "stopped"):
        rig.kill(*rig.nodes)
        if not CONTROL:
            rig.restore(disk, 1)
        for node in (2, 3, 4):
            (rig.state(node) / "manifest.json").unlink(missing_ok=True)  # It too would show the resume.
            for path in rig.state(node).glob("*.seg"):
                path.chmod(0)
        rig.start(*rig.nodes, under=UNPRIVILEGED)
        rig.await_listening(*rig.nodes)
        code, said = rig.pawl("resume", dir=old)
        assert code == 0 or ("old copy" if CONTROL else "say of their disks") in said, said
        say("GET key:", reply := rig.ask(0, "GET", "key"))
        if code == 0 or reply == "retired":
            return True
    return False


main(scenario)
