"""One node whose disk hangs while it is read keeps `salvage` waiting, though four true disks are up.

In the control that node is off.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "one")
    rig.kill(*rig.nodes)
    rig.start(0, 1, 2, 3)
    if not CONTROL:
        paths = [word for it in rig.state(4).glob("*.seg") for word in ("-P", it)]
        calls = "read,pread64"
        rig.start(4, under=["strace", "-f", *paths, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=800s"])
    time.sleep(2)
    salvage = rig.begin("salvage", "--yes")
    until(lambda: salvage.poll() is not None, 25)
    say(f"pawl salvage: exit {salvage.poll()}, having said {rig.log('salvage')[-300:]!r}")
    return rig.ask(0, "PAWL.SET", "key", 2, "two", seconds=2) != "OK"


main(scenario)
