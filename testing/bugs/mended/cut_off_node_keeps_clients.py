"""A node missed that it was cut off, if the cut reset its connections, left two racks together, or came just after another.

It refused every request, but kept its clients, answered PING and passed /readyz.
In the control the cut is silent and leaves the node alone.
"""

import time

from rig import CONTROL, ip, ips, main, say, until

ALONE, PEERS = ip(0), ips([1, 2, 3, 4])
REJECT = "ip protocol tcp reject with tcp reset"
# The router's own resets bear the nodes' addresses, and must get past the other two rules.
RESETS = ["tcp flags & rst == rst accept", f"ip saddr {ALONE} ip daddr {PEERS} {REJECT}", f"ip saddr {PEERS} ip daddr {ALONE} {REJECT}"]
# A node should notice in under two.
SECONDS = 10


def alone(rig):
    rig.cut([0], [1, 2, 3, 4])


def just_after_another(rig):
    """Two peers have long been lost when the others fall silent."""
    alone(rig)
    time.sleep(2)
    rig.mend()
    rig.cut([0], [1, 2])
    assert until(lambda: rig.ready(0), 30)
    time.sleep(2)
    alone(rig)


CUTS = {
    "with resets": lambda rig: rig.rule(*RESETS),
    "with a second rack": lambda rig: rig.cut([0, 1], [2, 3, 4]),
    "just after another cut": just_after_another,
}


def sends_clients_away(rig):
    return rig.ask(0, "PING").startswith("LOADING") and not rig.ready(0)


def is_missed(rig, name, cut):
    rig.mend()
    assert until(lambda: all(rig.metrics(node).get("pawl_unreachable_peers") == 0 for node in rig.nodes), 30)
    rig.put(0, name, 1, "one")
    cut(rig)
    began, is_kept = time.monotonic(), not until(lambda: sends_clients_away(rig), SECONDS)
    say(f"cut off {name}, the node", "keeps its clients or is ready" if is_kept else f"sends its clients away after {time.monotonic() - began:.1f} s")
    rig.put(2, name, 2, "two")
    return is_kept


def scenario(rig):
    # With the default of four, two nodes would read as well as the other three, and neither side would write.
    rig.form(flags=["--write-quorum", 3])
    cuts = {"silently and alone": alone} if CONTROL else CUTS
    return any([is_missed(rig, name, cut) for name, cut in cuts.items()])


main(scenario)
