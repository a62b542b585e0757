"""After a power cut, a node that keeps restarting makes every salvage fail, though its disk has what the others have.

The restarts begin once the salvage has chosen its members. In the control the node stays up.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form("aabbcdef", shards=2, notaries=True)
    rig.put(0, "key", 1, "value")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.must("resume")
    assert rig.await_ready(*rig.nodes, seconds=30)
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    ballot, salvage = rig.ledger()["ballot"], rig.begin_slowly("salvage", "--yes")
    assert until(lambda: rig.ledger()["ballot"] > ballot, 90, 0.01), rig.log("salvage")
    while not CONTROL and salvage.poll() is None:
        rig.kill(1)
        rig.start(1)
        time.sleep(1.5)
    code = salvage.wait()
    say(f"pawl salvage --yes: exit {code}:", rig.log("salvage")[-400:])
    return code != 0 or rig.ask(0, "GET", "key", seconds=20) != "value"


main(scenario)
