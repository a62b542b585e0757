"""After a mistaken salvage, an erasure of other keys makes the nodes delete their mended files, the only true copy.

Four nodes cannot open their files, and the fifth missed the last write. The operator salvages, and erases another prefix.
Then the files are mended, for `salvage --redo`. In the control nothing is erased.
"""

import time

from rig import CONTROL, main, say, until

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
    if not CONTROL:
        assert rig.ask(0, "SET", "other", "x", seconds=5) == "OK" and rig.tell("erase", "other", "--yes") == 0
        assert until(lambda: all(rig.ask(it, "PAWL.INFO", "other")[5] is None for it in rig.nodes), 110, 1)
        time.sleep(5)
    rig.kill(*rig.nodes)
    for path in files:
        path.chmod(0o600)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    time.sleep(3)
    say(f"{sum(it.exists() for it in files)} of the {len(files)} mended files are left, before any command")
    say(*rig.pawl("salvage", "--yes", "--accept-loss", "--redo"))
    say("after --redo:", reply := rig.ask(0, "PAWL.GET", "key", seconds=20))
    return reply != [2, "current"]


main(scenario)
