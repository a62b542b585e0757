"""Two nodes with files that they could not read kept `resume` from opening a shard, though three disks matched the stop.

Such disks now take part, but only beside a read quorum that could show the operator's folder to be an old copy.
In the control the files can be read.
"""

import shutil

from rig import CONTROL, main, say

# Root without its right to read any file, like the user `pawl` of the systemd unit.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def restart_unable_to_read(rig, *nodes):
    rig.kill(*rig.nodes)
    for node in rig.nodes:
        for path in rig.state(node).glob("*.seg"):
            path.chmod(0 if node in nodes and not CONTROL else 0o600)
    rig.start(*rig.nodes, under=UNPRIVILEGED)
    rig.await_listening(*rig.nodes)


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    old_folder = shutil.copytree(rig.dir, rig.root / "old-folder")
    rig.snapshot("stopped", 0)
    restart_unable_to_read(rig, 3, 4)
    if rig.tell("resume") != 0 or rig.ask(4, "GET", "key", seconds=20) != "retired":
        return True

    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    rig.restore("stopped", 0)
    restart_unable_to_read(rig, 1, 2, 3, 4)
    rig.tell("resume", dir=old_folder)
    reply = rig.ask(0, "GET", "key")
    say("after a resume from the old folder:", reply)
    return reply == "retired"


main(scenario)
