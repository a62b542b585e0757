"""A SET that waits behind one long scan replaces a later write, if its client's link has failed meanwhile.

The client sends a scan and a SET together. Its link then fails, and it closes the connection after 3 s, as the guide asks.
It writes a new value at another node. The nodes' links are narrow, so the scan takes some seconds.
In the control the client's link stays up. --proxy sends the pair to a proxy.
"""

import socket
import time

from rig import CONTROL, Client, flag, ip, main, option, say, until


def is_at_rest(rig):
    before = [rig.bytes_into(node) for node in rig.nodes]
    time.sleep(3)
    return all(rig.bytes_into(node) - count < 200_000 for node, count in zip(rig.nodes, before, strict=True))


def scenario(rig):
    rig.form()
    rig.load(option("keys", 128_000), 1, prefix="k" * 484)
    assert until(lambda: is_at_rest(rig), 60)
    rig.remote_proxy(5, 6379)
    client = Client(socket.create_connection((ip(5), 6379), 4)) if flag("proxy") else rig.client(0)
    assert until(lambda: client("SET", "key", "first") == "OK", 20)
    rig.narrow(5 if flag("proxy") else 0, option("megabits", 5.0))
    client.sock.sendall(client.pack("PAWL.SCAN", 0, "MATCH", "key*") + client.pack("SET", "key", "old"))
    time.sleep(0.3)
    if not CONTROL:
        rig.rule(*(f"tcp {side} {client.sock.getsockname()[1]} drop" for side in ("dport", "sport")))
    time.sleep(2.7)
    client.close()
    say("gave up; SET key new ->", reply := rig.ask(1, "SET", "key", "new", seconds=5))
    assert reply == "OK"
    has_returned = until(lambda: rig.ask(2, "GET", "key", seconds=5) == "old", 40, 0.2)
    say("GET key ->", rig.ask(2, "GET", "key", seconds=5))
    return has_returned


main(scenario)
