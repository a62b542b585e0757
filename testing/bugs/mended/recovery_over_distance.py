"""A recovery had one page of about 400 KB in flight for a shard, so between distant nodes a large shard took over 10 s, on idle machines.

Relays add 100 ms to the round trip between the nodes, and limit nothing else. One shard has 15,000 registers of 4 KB, and three
replicas restart with empty disks. In the control the values have 20 bytes, which once took as long.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    relays = rig.relay(range(5), range(5))
    # By default, three nodes that restart together would need `pawl readmit`.
    rig.form(flags=["--trust-single-copies"])
    rig.load(15000, 20 if CONTROL else 4000)
    relays.round_trip = 0.1
    time.sleep(25)  # Until the nodes no longer take the distance for a queue.
    rig.put(3, "k", 1, "one")

    rig.kill(0, 1, 2)
    rig.restore(None, 0, 1, 2)
    rig.start(0, 1, 2)
    began = time.monotonic()
    assert until(lambda: rig.ask(3, "PAWL.SET", "k", 2, "two") == "OK", 100, 0.1), "it never healed"
    took = time.monotonic() - began
    say(f"the first write succeeded after {took:.1f} s")
    return took > 10


main(scenario)
