"""On a healthy cluster, a shared connection's writes are refused as having waited a second, after some milliseconds.

Callers share one connection, as with ioredis. Two each walk the keys with SCAN, and a third makes one SET at a time.
Each waits for its own reply. In the control only one scans. --proxy uses a proxy.
"""

import socket
import time
from collections import Counter, deque

from rig import CONTROL, Client, flag, ip, main, option, say, until


def scenario(rig):
    rig.form(shards=16)
    rig.load(option("keys", 20_000), 10)
    if flag("proxy"):
        rig.remote_proxy(5, 6379)
    client = Client(socket.create_connection((ip(5), 6379), 4)) if flag("proxy") else rig.client(0)
    client.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    assert until(lambda: client("SET", "warm", "up") == "OK", 20)
    waiting, replies, slowest = deque(), Counter(), 0

    def send(*words):
        waiting.append((words[0], time.monotonic()))
        client.send(*words)

    for _ in range(1 if CONTROL else option("scanners", 2)):
        send("SCAN", 0)
    send("SET", "mine", "value")
    end = time.monotonic() + 8
    while time.monotonic() < end:
        (verb, began), reply = waiting.popleft(), client.reply()
        slowest = max(slowest, time.monotonic() - began)
        if verb == "SCAN":
            assert isinstance(reply, list), reply
            send("SCAN", reply[0])
        else:
            replies[reply] += 1
            send("SET", "mine", "value")
    say(dict(replies), f"the slowest command took {slowest * 1000:.0f} ms")
    return set(replies) != {"OK"} and slowest < 0.5


main(scenario)
