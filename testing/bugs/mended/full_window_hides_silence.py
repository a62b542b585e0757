"""A SET behind slow successes replaces a later write, if the client's receive window was full when its link failed.

The client sends its whole pipeline before it reads, as redis-py does: 60 GETs of 4 KB, 80 HSETs of one hash, the SET,
and then 16 MB of other commands. Flushes take 60 ms. Its link fails after --cut seconds, and it gives up 3 s later.
The control's GETs are of a small value, so its window stays open.
"""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Client, ip, main, option, say, until

CUT = option("cut", 3.9)


def send(name, client):
    commands = [("GET", "big")] * 60 + [("HSET", f"{name}-hash", it, it) for it in range(80)] + [("SET", name, "old")]
    commands += [("SET", f"pad{it}", "y" * 4000) for it in range(4000)]
    client.sock.settimeout(CUT + 3)
    with contextlib.suppress(OSError):
        client.sock.sendall(b"".join(client.pack(*it) for it in commands))
    client.close()


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    clients = {"node": rig.client(0), "proxy": Client(socket.create_connection((ip(5), 6379), 10))}
    for name, client in clients.items():
        assert until(lambda name=name, client=client: client("SET", name, "first") == "OK", 20)
    assert rig.ask(0, "SET", "big", "x" * (4 if CONTROL else 4000), seconds=20) == "OK"
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=60ms")
    ports = [it.sock.getsockname()[1] for it in clients.values()]
    with ThreadPoolExecutor() as pool:
        sent = pool.map(send, clients, clients.values())
        time.sleep(CUT)
        rig.rule(*(f"tcp {side} {port} drop" for port in ports for side in ("dport", "sport")))
        list(sent)
    for name in clients:
        assert rig.ask(1, "SET", name, "new", seconds=20) == "OK"

    def ask_all(verb, suffix=""):
        return [rig.ask(2, verb, name + suffix, seconds=20) for name in clients]

    lengths = None
    while lengths != (lengths := ask_all("HLEN", "-hash")):
        time.sleep(2.5)
    say("HSETs that ran:", lengths, "and the values:", values := ask_all("GET"))
    return values != ["new", "new"]


main(scenario)
