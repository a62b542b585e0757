"""After a replacement within one rack, merely renaming the racks says WEAKENED, and no rebalance ends that.

In the control no node was replaced.
"""

from rig import CONTROL, ip, main, say

RACKS = "aabcd"


def scenario(rig):
    rig.form(racks=RACKS, shards=4)
    if not CONTROL:
        rig.machine(5)
        rig.must("add", ip(5), "--rack", "a", "--spare")
        rig.install(5)
        rig.start(5)
        rig.await_listening(5)
        rig.kill(0)
        rig.must("replace", "--node", 0, "--yes")
    assert "WEAKENED" not in rig.must("status")

    rig.must("rebalance", "--yes", "--racks", ",".join(f"hall-{it}" for it in RACKS))
    rig.must("rebalance", "--yes")
    status = rig.pawl("status")[1]
    say(status)
    return "WEAKENED" in status


main(scenario, 60)
