"""In a cluster of over 128 nodes, a connection's write undid a reset at a node that did not hold the shard.

To the node, a write on an older connection is the same as one that the network has held. Only six nodes are run,
since the others hold nothing. In the control the cluster has no more than those.
"""

import json
import time

from rig import CONTROL, ip, main, say, until

OUTSIDER = 5


def form(rig):
    (rig.root / "hosts").write_text("".join(f"{ip(node)} r{node}\n" for node in range(6 if CONTROL else 130)))
    (rig.root / "placement").write_text(json.dumps([{"replicas": [0, 1, 2, 3, 4], "notaries": []}]))
    # Checks would need most of the voters to run.
    rig.must("plan", "--trust-single-copies", "--hosts", rig.root / "hosts", "--shards", 1, "--placement", rig.root / "placement")
    rig.nodes = list(range(6))
    for node in rig.nodes:
        rig.install(node)
    rig.start(*rig.nodes)
    rig.must("init")


def old_connection(rig):
    client = rig.client(OUTSIDER, timeout=30)
    time.sleep(1.5)
    return client


def scenario(rig):
    form(rig)
    rig.put(OUTSIDER, "key", 7, "seven")
    client = old_connection(rig)
    rig.must("reset", "--yes", "--version=8", "key", "eight")
    replies = []
    until(lambda: replies.append(client("PAWL.SET", "key", 900, "mistake")) or "TRYAGAIN" not in replies[-1], 30)
    say(f"the older connection got {set(replies)}")
    if replies[-1] == "OK":
        return True
    assert replies[-1].startswith("BROKEN"), "the node never heard of the reset"
    client = old_connection(rig)
    assert until(lambda: client("PAWL.SET", "key", 9, "nine") == "OK", 30), "a newer connection cannot write"
    return False


main(scenario)
