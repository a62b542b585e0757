"""A flood of large writes that time out. In a control the same writes come a few at a time, with no stall."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Thread

from rig import CONTROL, Error, flag, say

KEYS = 11_000
PADDING = b"x" * 15_990
CONNECTIONS, DEPTH = (5, 8) if CONTROL else (320, 16)


def write(rig, connections, depth, goes_on, on_connected=lambda: None):
    """Each connection has its own keys, and waits for one pipeline's replies before it sends the next. It pauses after an error."""

    def part(number):
        client, keys, replies = clients[number], range(number, KEYS, connections), Counter()
        while goes_on(replies, keys):
            sent, written = replies.total(), replies["OK"]
            batch = [("HSET", f"h{keys[it % len(keys)]}", "f", b"%10d" % it + PADDING) for it in range(sent, sent + depth)]
            try:
                replies.update(it.split()[0] if isinstance(it, Error) else "OK" for it in client.many(batch))
            except OSError:
                replies["BROKEN"] += 1
            if replies["BROKEN"]:
                break
            if replies["OK"] < written + depth:
                time.sleep(random.uniform(0, 2))
        return replies

    clients = [rig.client(it % 5, timeout=30) for it in range(connections)]
    on_connected()
    with ThreadPoolExecutor(connections) as pool:
        return dict(sum(pool.map(part, range(connections)), Counter()))


def write_with_stalls(rig, goes_on):
    def stall():
        while goes_on():
            time.sleep(1.5)
            rig.pause(3, 4)
            time.sleep(2.3)
            rig.wake(3, 4)

    stalls = Thread(target=lambda: CONTROL or flag("no-stalls") or stall(), daemon=True)
    replies = write(rig, CONNECTIONS, DEPTH, lambda *_: goes_on(), stalls.start)
    stalls.join()
    say("the load's replies:", replies)
    assert CONTROL or flag("no-stalls") or replies.get("UNCERTAIN"), "no write was left half stored"
