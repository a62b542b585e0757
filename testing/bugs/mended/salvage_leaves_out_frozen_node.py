"""`salvage --yes` must not leave out the disk of a frozen node, whose port takes connections.

Node 4 has the only copy of a write. In the control it is not frozen.
"""

import time

from rig import CONTROL, main, option, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    time.sleep(1)
    rig.snapshot("old", 0, 1, 2)
    rig.kill(3)
    rig.put(0, "key", 2, "current")
    rig.power_cut("old", 0, 1, 2)
    if not CONTROL:
        rig.pause(4)
    time.sleep(option("wait", 8))
    code, text = rig.pawl("salvage", "--yes")
    say(f"salvage: exit {code}:\n{text}")
    rig.wake(4)
    if code != 0:
        assert until(lambda: rig.tell("salvage", "--yes") == 0, 30, 1)
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("the key reads", reply)
    return reply != [2, "current"]


main(scenario, 110)
