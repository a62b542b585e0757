"""With majorities, 20 ms between the nodes and no fault, plain SETs and DELs of one key at several nodes ran out of time.

In the control all are SETs.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Error, main, option, say


def scenario(rig, ms=20):
    racks = option("racks", "abcabcabc")
    relays = rig.relay(range(len(racks)), range(len(racks)))
    rig.form(racks)
    clients = [rig.client(node) for node in 2 * rig.nodes]
    relays.round_trip = option("ms", ms) / 1000
    time.sleep(2)
    ends_at = time.monotonic() + 10

    def write(client):
        outcomes = []
        while (began := time.monotonic()) < ends_at:
            reply = client("SET", "hot", began) if CONTROL or random.random() < 0.7 else client("DEL", "hot")
            outcomes.append((time.monotonic() - began, reply.split()[0] if isinstance(reply, Error) else "ok"))
        return outcomes

    with ThreadPoolExecutor(len(clients)) as pool:
        outcomes = sorted(it for part in pool.map(write, clients) for it in part)
    counts = collections.Counter(word for _, word in outcomes)
    say(dict(counts), f"median {outcomes[len(outcomes) // 2][0]:.2f} s, longest {outcomes[-1][0]:.2f} s")
    return set(counts) != {"ok"}


if __name__ == "__main__":
    main(scenario)
