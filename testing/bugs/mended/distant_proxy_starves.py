"""On a healthy cluster, a proxy at a distance could not write a key that a client near the nodes wrote often.

The near client sets one field of a hash at a node, and the proxy sets another. In the control the proxy is near too.
"""

import socket
import threading
import time
from collections import Counter

from rig import CONTROL, Client, Error, flag, ip, main, option, say, until

PROXY, RTT, RATE = 20, option("rtt", 40), option("rate", 50)
WORDS = {"HSET": lambda who: ("HSET", "key", who, "value"), "SET": lambda who: ("SET", "key", who), "DEL": lambda _: ("DEL", "key")}


def word(reply):
    return reply.split()[0] if isinstance(reply, Error) else "ok"


def scenario(rig):
    rig.form()
    relays = rig.relay([PROXY], rig.nodes)
    rig.remote_proxy(PROXY, 6000)
    far, near = Client(socket.create_connection((ip(PROXY), 6000), 30)), rig.proxy("near")[1] if flag("proxies") else rig.client(3)
    relays.round_trip = 0 if CONTROL else RTT / 1000
    assert until(lambda: far("SET", "warm", "up") == "OK" == near("SET", "warm", "up"), 10)
    near_tally, is_done = Counter(), threading.Event()

    def write_near():
        while not is_done.wait(1 / RATE):
            near_tally[word(near(*WORDS[option("near", "HSET")]("near")))] += 1

    threading.Thread(target=write_near, daemon=True).start()
    began = time.monotonic()
    tally = Counter(word(far(*WORDS[option("far", "HSET")]("far"))) for _ in range(8))
    is_done.set()
    say(f"the proxy: {dict(tally)} in {time.monotonic() - began:.1f} s. The near client: {dict(near_tally)}")
    return set(tally) != {"ok"}


main(scenario)
