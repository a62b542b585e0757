"""A second copy that no peer can call is admitted after a short outage, and stays so, so the shard stops taking writes.

Such a copy is what a replaced machine becomes when it returns: it can dial out, but its address has moved on.
In the control nothing is started twice.
"""

import time

from rig import CONTROL, main, say, until

TWICE, NOBODY = [0, 1], [250]


def scenario(rig):
    rig.form(racks="abcdefgh", notaries=True)
    if not CONTROL:
        rig.clone(*TWICE, callers=NOBODY)
        assert until(lambda: all("another process" in rig.log(f"node-{100 + node}") for node in TWICE), 30)
    rig.pause(*TWICE)
    time.sleep(2)
    rig.wake(*TWICE)
    time.sleep(1)
    has_healed = until(lambda: rig.ask(2, "SET", "key", "value") == "OK", 20)
    say(rig.pawl("status")[1])
    return not has_healed


main(scenario)
