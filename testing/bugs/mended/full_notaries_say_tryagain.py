"""When the notaries reach their quota just after a rack has died, a write must get OOM and not TRYAGAIN.

The peers' last reports then still show the rack alive, and the notaries with room. The control kills the rack well before.
"""

import itertools
import time

from rig import CONTROL, main, say

VALUE = "x" * 4096


def scenario(rig):
    rig.form("aaabcdef", shards=4, notaries=True)
    for node in (5, 6, 7):
        rig.kill(node)
        rig.start(node, flags=["--max-memory=1"])
        assert rig.await_ready(node)
    time.sleep(1.1)
    client = rig.client(3)
    replies = (client("SET", f"key{index}", VALUE) for index in itertools.count())
    assert set(itertools.islice(replies, 200)) == {"OK"}
    rig.kill(0, 1, 2)
    time.sleep(3 if CONTROL else 0.3)
    say(refusal := next(it for it in replies if it != "OK"))
    return not refusal.startswith("OOM")


main(scenario)
