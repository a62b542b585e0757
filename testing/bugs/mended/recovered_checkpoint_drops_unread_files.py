"""Files that could not be read are deleted unread, though they are the only true copy and `salvage --redo` needs them.

Every node loses power. Four come back with files that they may not open, and the fifth missed the last write. The
operator salvages with --despite-unread-files. The nodes are later restarted one at a time. Then the files are mended,
and the operator follows "If you salvaged from the wrong disks". In the control there is no rolling restart.
"""

import time

from rig import CONTROL, main, say

UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def scenario(rig):
    rig.form()
    rig.put(4, "key", 1, "retired")
    time.sleep(0.5)
    rig.kill(4)
    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    files = [path for node in range(4) for path in rig.state(node).glob("*.seg")]
    for path in files:
        path.chmod(0)
    rig.start(*rig.nodes, under=UNPRIVILEGED)
    rig.await_listening(*rig.nodes)
    time.sleep(2)
    assert rig.tell("salvage", "--yes", "--accept-loss", "--despite-unread-files") == 0
    say("after the mistaken salvage:", rig.ask(0, "PAWL.GET", "key", seconds=20))
    assert rig.await_ready(*rig.nodes, seconds=20)
    for node in [] if CONTROL else rig.nodes:
        rig.kill(node)
        rig.start(node, under=UNPRIVILEGED)
        assert rig.await_ready(*rig.nodes, seconds=20)
        time.sleep(1)
    rig.kill(*rig.nodes)
    for path in files:
        path.chmod(0o600)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    time.sleep(3)
    say(f"{sum(it.exists() for it in files)} of the {len(files)} mended files are left, before any command")
    assert rig.tell("salvage", "--yes", "--accept-loss", "--redo") == 0
    say("after --redo:", reply := rig.ask(0, "PAWL.GET", "key", seconds=20))
    return reply != [2, "current"]


main(scenario)
