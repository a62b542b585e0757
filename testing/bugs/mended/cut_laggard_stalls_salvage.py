"""A node whose disk only lags is cut off from its peers just after the salvage's report, as while the operator reads it.
The salvage then waited a whole minute before it did without that node.

In the control the cut comes before the command.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    assert until(lambda: rig.metrics(3).get("pawl_registers") == 1, 30)
    time.sleep(0.5)
    rig.kill(3)
    rig.put(0, "key", 2, "current")
    rig.power_cut()
    if CONTROL:
        rig.cut([3], [0, 1, 2, 4])
        time.sleep(2)
    salvage = rig.begin_slowly("salvage", "--yes")
    assert until(lambda: "Found:" in rig.log("salvage"), 60, 0.005)
    if not CONTROL:
        rig.cut([3], [0, 1, 2, 4])
    began, code = time.monotonic(), salvage.wait()
    say(f"exit {code}, {(took := time.monotonic() - began):.0f} s after the report:", rig.ask(0, "GET", "key", seconds=5))
    return code != 0 or took > 60


main(scenario)
