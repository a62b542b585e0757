"""Nine nodes in three racks are at their --max-memory. An empty node with room is added, and the one that it replaces is retired.
The plan must give no seat to a full node, or the command refuses it.

In the control the nodes hold as much, but have room.
"""

from rig import CONTROL, ip, main, say


def scenario(rig):
    rig.form("abcabcabc", 40)
    rig.load(2000, 1000)
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes, flags=["--max-memory", 200 if CONTROL else 1])
    rig.must("resume")
    rig.must("add", ip(9), "--rack", "a")
    rig.install(9)
    rig.start(9)
    assert rig.await_ready(*rig.running, seconds=60)
    code, text = rig.pawl("retire", "--node", 0, "--yes")
    say(f"exit {code}:", text)
    assert code == 0 or "memory is full" in text
    return code != 0


main(scenario)
