"""A contested key's writes at four healthy nodes fail for as long as the first replica's link loses packets.

It loses a quarter of what that node sends (--percent). Nodes are 20 ms apart (--ms). The fault's first 20 s do not count.
In the control the same fault is on the last replica, and the clients are at the other four.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Error, ip, main, option, say

SICK = 4 if CONTROL else 0


def scenario(rig):
    relays = rig.relay(range(5), range(5))
    rig.form()
    clients = [rig.client(node) for node in 2 * rig.nodes if node != SICK]
    relays.round_trip = option("ms", 20) / 1000
    time.sleep(2)
    counts_at, has_failed = time.monotonic() + 3 + 20, threading.Event()

    def write(client):
        replies = []
        while (began := time.monotonic()) < counts_at + option("seconds", 120) and not has_failed.is_set():
            reply = client("SET", "hot", str(began).ljust(2000), "GET")
            if began > counts_at:
                replies.append(reply.split()[0] if isinstance(reply, Error) else "ok")
                if isinstance(reply, Error):
                    has_failed.set()
        return replies

    with ThreadPoolExecutor(len(clients)) as pool:
        parts = pool.map(write, clients)
        time.sleep(3)
        rig.rule(f"ip saddr {ip(SICK)} numgen random mod 100 < {option('percent', 25)} drop")
        late = collections.Counter(word for part in parts for word in part)
    say("after the fault's first 20 s:", dict(late))
    return set(late) != {"ok"}


main(scenario, seconds=300)
