"""Clients that do not read fill a node's budget, and the node refuses prompt clients' reads rather than drop them.

One process opens --deaf connections (default 200), asks each for a few long replies, and reads none.
Another client then pipelines a SET and an MGET of 100 values of 4 KB, and reads at once. There is no fault.
In the control there are 10 such connections, which fit in the budget.
"""

import collections
import socket
import time

from rig import CONTROL, Client, Error, ip, main, option, say


def scenario(rig):
    rig.form(shards=8, flags=["--insecure-clients"])
    rig.load(240, 4000)
    prompt, deaf = Client(socket.create_connection((ip(0), 7000), 5)), []
    keys = [f"key{index}" for index in range(240)]
    for _ in range(10 if CONTROL else option("deaf", 200)):
        sock = socket.socket()
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        sock.connect((ip(0), 7000))
        sock.sendall(Client.pack("MGET", *keys[:100]) * 12)
        deaf.append(sock)
        time.sleep(0.01)
    time.sleep(1)
    began, seen = time.monotonic(), collections.defaultdict(collections.Counter)
    while (now := time.monotonic() - began) < 12:
        reply = prompt.many([("SET", "own", 1), ("MGET", *keys[:option("keys", 100)])])[-1]
        seen[int(now) // 2 * 2][reply[:50] if isinstance(reply, Error) else "served"] += 1
        time.sleep(0.05)
    for second, counts in seen.items():
        say(f"from {second} s:", dict(counts))
    return sum(count for it in seen.values() for word, count in it.items() if word != "served") > 10


main(scenario)
