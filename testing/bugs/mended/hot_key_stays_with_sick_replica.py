"""A contested key's writes at four healthy nodes failed for as long as the link into the first replica was bad.

That link loses large packets (--narrow: it carries 0.3 Mbit/s). Nodes are 20 ms apart.
In the control the same fault is on the last replica, and the clients are at the other four.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Error, flag, ip, main, option, say

SICK = 4 if CONTROL else 0


def scenario(rig):
    relays = rig.relay(range(5), range(5))
    rig.form()
    clients = [rig.client(node) for node in 2 * rig.nodes if node != SICK]
    relays.round_trip = option("ms", 20) / 1000
    time.sleep(2)
    ends_at = time.monotonic() + 3 + option("seconds", 20)

    def write(client):
        replies = []
        while (began := time.monotonic()) < ends_at:
            reply = client("SET", "hot", str(began).ljust(2000), "GET")
            replies.append((began > ends_at - 10, reply.split()[0] if isinstance(reply, Error) else "ok"))
        return replies

    with ThreadPoolExecutor(len(clients)) as pool:
        parts = pool.map(write, clients)
        time.sleep(3)
        rig.narrow(SICK, 0.3) if flag("narrow") else rig.rule(f"ip daddr {ip(SICK)} ip length > 1400 drop")
        late = collections.Counter(word for part in parts for is_late, word in part if is_late)
    say("in the fault's last 10 s:", dict(late))
    return set(late) != {"ok"}


main(scenario)
