"""Two nodes that are cut off together can still read one shard. So they stay ready and keep their clients, and refuse the other shard.

The other nodes serve it meanwhile. In the control one node is cut off alone, and can read nothing.
"""

import json
import time

from rig import CONTROL, main, say, until

KEY = "a"  # It is in shard 1.


def scenario(rig):
    placement = [{"replicas": list(range(first, first + 5)), "notaries": []} for first in (0, 5)]
    (rig.root / "placement").write_text(json.dumps(placement))
    # By default their checks would fail, and they would then read nothing.
    rig.form(racks="abcdeabcde", shards=2, flags=["--trust-single-copies", "--placement", rig.root / "placement"])
    rig.put(5, KEY, 1, "value")
    side = [0] if CONTROL else [0, 1]
    rig.cut(side, [node for node in rig.nodes if node not in side])
    time.sleep(6)  # A node needs about 3 s to judge a cut.
    assert rig.ask(5, "PAWL.GET", KEY, seconds=20) == [1, "value"]

    def keeps_a_client_that_it_refuses():
        try:
            client = rig.client(0)
        except OSError:
            return False
        replies = [client("GET", KEY), client("PING")]
        return str(replies[0]).startswith("TRYAGAIN") and replies[1] == "PONG" and rig.ready(0)

    is_kept = until(keeps_a_client_that_it_refuses, 5 if CONTROL else 30, 0.5)
    say("node 0 is ready, and keeps a client whose read it refuses:", is_kept)
    return is_kept


main(scenario)
