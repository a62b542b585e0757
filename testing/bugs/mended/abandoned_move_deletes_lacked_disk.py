"""A salvage lacked the disk of a node that was joining the shard. `rebalance --abandon` let that node delete it.

It had the only copy of a write. In the control the move is not abandoned.
"""

import time

from redorig import add, restart
from rig import CONTROL, main, say, sh, until

OLD = (0, 1, 2, 3, 4)
BULK = 1500


def scenario(rig):
    rig.form()
    rig.load(BULK, 4000, prefix="bulk")
    add(rig, 5)

    say("a retirement is interrupted while node 5 copies the shard")
    rig.narrow(5, 4)
    before = rig.bytes_into(5)
    command = rig.begin("retire", "--node", 4, "--yes")
    assert until(lambda: rig.bytes_into(5) > before + 500_000, 30)
    command.kill()
    assert rig.status()["shards"][0]["move"]["stage"] == "preparing"
    sh("tc", "qdisc", "del", "dev", "m5", "root")
    assert until(lambda: rig.status()["shards"][0]["move"]["joining"][0]["state"] == "serving", 30)
    assert until(lambda: rig.ready(5, "/readyz/disk"), 30)
    rig.snapshot("old", *OLD)
    rig.put(0, "key", 2, "current")
    # No write waits for a node at this stage, so it may have to catch up.
    assert until(lambda: rig.metrics(5)["pawl_registers"] == BULK + 1, 60)
    time.sleep(1)

    say("a mistaken salvage: the other disks are old, and node 5 is off")
    restart(rig, *OLD, old=OLD)
    rig.must("salvage", "--yes")
    if not CONTROL:
        code, text = rig.pawl("rebalance", "--abandon", "--yes")
        assert code == 0 or "redo it first" in text, text
    rig.start(5)
    assert rig.await_ready(5, seconds=30)

    restart(rig, *OLD, 5)
    if rig.tell("salvage", "--redo", "--yes") and rig.tell("salvage", "--redo", "--yes", "--disk", rig.root / "node-5"):
        return True
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    return reply != [2, "current"]


main(scenario, 110)
