"""In a cluster of over 128 nodes, a dead node stayed in the slot map of every node that shares no shard with it.

Only ten nodes are run, since the others hold nothing. In the control the cluster has 128.
"""

import json

from rig import CONTROL, ip, main, say, until

DEAD, FAR = 0, 5


def is_in_the_map(rig):
    ranges = rig.ask(FAR, "CLUSTER", "SLOTS", seconds=20)
    assert isinstance(ranges, list), ranges
    return any(host == ip(DEAD) for _, _, (host, *_) in ranges)


def scenario(rig):
    (rig.root / "hosts").write_text("".join(f"{ip(node)} r{node}\n" for node in range(128 if CONTROL else 129)))
    shards = [{"replicas": list(range(first, first + 5)), "notaries": []} for first in (0, 5)]
    (rig.root / "placement").write_text(json.dumps(shards))
    # Checks would need most of the voters to run.
    rig.must("plan", "--trust-single-copies", "--hosts", rig.root / "hosts", "--shards", 2, "--placement", rig.root / "placement")
    rig.nodes = list(range(10))
    for node in rig.nodes:
        rig.install(node)
    rig.start(*rig.nodes)
    rig.must("init")
    for fault, end in ((rig.pause, rig.wake), (rig.kill, rig.start)):
        assert until(lambda: is_in_the_map(rig), 30), "a live node is not in the map"
        say(f"node {DEAD} is in the map, and now meets a {fault.__name__}")
        fault(DEAD)
        if not until(lambda: not is_in_the_map(rig), 20):
            return True
        say("it has left the map")
        end(DEAD)
    return False


main(scenario)
