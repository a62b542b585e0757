"""With one node at its quota and one link cut, the nodes at its ends say OOM, though four replicas have room.

The other nodes and the proxy take the same writes.
In the control no link is cut.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.load(500, 4096)
    rig.kill(4)
    rig.start(4, flags=["--max-memory", 1])
    assert rig.await_ready(4, seconds=30)
    assert until(lambda: 'pawl_alarm{alarm="memory-quota",node="4"}' in rig.metrics(4), 30)
    _, proxy = rig.proxy("proxy")
    assert until(lambda: proxy("PAWL.SET", "first", 1, "value") == "OK", 30)
    if not CONTROL:
        rig.cut([0], [1])
    # This is before node 0 has lost its peer, and so before it hands writes on.
    early = rig.ask(0, "PAWL.SET", "early", 1, "value").split()[0]
    say("at once, at node 0:", early)
    time.sleep(3)
    say("through the proxy:", {proxy("PAWL.SET", f"new{index}", 1, "value").split()[0] for index in range(20)})
    replies = [rig.ask(node, "PAWL.SET", f"at{node}", 1, "value").split()[0] for node in rig.nodes]
    say("by node:", replies)
    is_handed_on = until(lambda: rig.ask(0, "PAWL.SET", "late", 1, "value") == "OK", 20)
    return ("OOM" in [early, *replies] and "OK" in replies) or not is_handed_on


main(scenario)
