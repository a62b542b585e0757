"""A SET that has waited for seconds behind its connection's successful commands replaces a later write.

A client sends 100 HSETs of one hash and then a SET, to a node and to a proxy. Flushes take 60 ms. All has arrived when the
client's links fail. It closes the connections after 3 s, and writes new values at another node. The control has one HSET.
"""

import socket
import time

from rig import CONTROL, Client, ip, main, say, until


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    clients = {"node": rig.client(0), "proxy": Client(socket.create_connection((ip(5), 6379), 10))}
    for name, client in clients.items():
        assert until(lambda name=name, client=client: client("SET", name, "first") == "OK", 20)
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=60ms")
    for name, client in clients.items():
        commands = [("HSET", f"{name}-hash", it, it) for it in range(1 if CONTROL else 100)] + [("SET", name, "old")]
        client.sock.sendall(b"".join(client.pack(*it) for it in commands))
        assert client.reply() == 1
        port = client.sock.getsockname()[1]
        rig.rule(f"tcp dport {port} drop", f"tcp sport {port} drop")
    time.sleep(3)
    for name, client in clients.items():
        client.close()
        assert rig.ask(1, "SET", name, "new", seconds=20) == "OK"

    def ask_all(verb, suffix=""):
        return [rig.ask(2, verb, name + suffix, seconds=20) for name in clients]

    lengths = None
    while lengths != (lengths := ask_all("HLEN", "-hash")):
        time.sleep(2.5)
    say("HSETs that ran:", lengths, "and the values:", values := ask_all("GET"))
    return values != ["new", "new"]


main(scenario)
