"""A node misses that it is cut off, if the cut resets its connections or leaves two racks together.

It refuses every write, but keeps its clients, answers PING and passes /readyz.
In the control the cut is silent and leaves the node alone, so it sends its clients away.
"""

import time

from rig import CONTROL, ip, ips, main, say, until

ALONE, PEERS = ip(0), ips([1, 2, 3, 4])
REJECT = "ip protocol tcp reject with tcp reset"
# The router's own resets bear the nodes' addresses, and must get past the other two rules.
RESETS = ["tcp flags & rst == rst accept", f"ip saddr {ALONE} ip daddr {PEERS} {REJECT}", f"ip saddr {PEERS} ip daddr {ALONE} {REJECT}"]
CUTS = {"with resets": lambda rig: rig.rule(*RESETS), "with a second rack": lambda rig: rig.cut([0, 1], [2, 3, 4])}
SILENT_CUT = {"silently and alone": lambda rig: rig.cut([0], [1, 2, 3, 4])}
# A node should notice in half a second.
SECONDS = 4


def keeps_a_client(rig):
    try:
        client = rig.client(0, timeout=10)
    except OSError:
        return False
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        is_refused = client("PAWL.SET", "key", 2, "two").startswith(("TRYAGAIN", "UNCERTAIN"))
        if not is_refused or client("PING") != "PONG":
            return False
    return until(lambda: rig.ready(0), 5)


def is_missed(rig, name, cut):
    rig.mend()
    # Peers that are still away after the last cut would not fall silent together with the rest.
    assert until(lambda: all(rig.metrics(node).get("pawl_unreachable_peers") == 0 for node in rig.nodes), 30)
    rig.put(0, name, 1, "one")
    cut(rig)
    is_kept = until(lambda: keeps_a_client(rig), 5, 0.5)
    say(f"cut off {name}, the node", "keeps its clients and is ready" if is_kept else "sends its clients away")
    return is_kept


def scenario(rig):
    rig.form()
    cuts = SILENT_CUT if CONTROL else CUTS
    # On a busy machine the peers may be silent just as the cut comes, so each cut has three tries.
    shown = [any(is_missed(rig, name, cut) for _ in range(3)) for name, cut in cuts.items()]
    assert all(shown) or not any(shown), "only one of the cuts shows it"
    return all(shown)


main(scenario)
