"""A node that keeps restarting failed a salvage if its disk differed from the others, though it only lacked a write.

The restarts begin once the salvage has chosen its members. With --cut the node is cut off from its peers instead.
In the control it stays up.
"""

import signal
import time

from rig import CONTROL, flag, main, say, until


def scenario(rig):
    rig.form("aabbcdef", shards=2, notaries=True)
    rig.put(0, "key", 1, "retired")
    assert until(lambda: rig.metrics(1).get("pawl_registers") == 1, 30)
    rig.kill(1, how=signal.SIGTERM)
    rig.put(0, "key", 2, "current")
    rig.power_cut()
    if flag("cut"):
        rig.cut([1], [it for it in rig.nodes if it != 1])
    ballot, salvage = rig.ledger()["ballot"], rig.begin_slowly("salvage", "--yes")
    assert until(lambda: rig.ledger()["ballot"] > ballot or salvage.poll() is not None, 90, 0.01), rig.log("salvage")
    while not (CONTROL or flag("cut")) and salvage.poll() is None:
        rig.kill(1)
        rig.start(1)
        rig.await_listening(1)
        time.sleep(1.5)
    code = salvage.wait()
    say(f"pawl salvage --yes: exit {code}:", rig.log("salvage"))
    return code != 0 or rig.ask(0, "GET", "key", seconds=20) != "current"


main(scenario)
