"""A healthy client still has writes refused for a full window, if the window filled some seconds before they were sent.

It sends 60 GETs of 4 KB, and --gap seconds later 60 HSETs of one hash. It then reads all the replies, within 10 s.
Flushes take 60 ms. The control has no gap.
"""

import socket
import time

from rig import CONTROL, Client, ip, main, option, say, until


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    clients = {"node": rig.client(0, timeout=30), "proxy": Client(socket.create_connection((ip(5), 6379), 30))}
    assert until(lambda: clients["proxy"]("SET", "big", "x" * 4000) == "OK", 20)
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=60ms")
    for client in clients.values():
        client.sock.sendall(client.pack("GET", "big") * 60)
    time.sleep(0 if CONTROL else option("gap", 3.5))
    for name, client in clients.items():
        client.sock.sendall(b"".join(client.pack("HSET", name, it, it) for it in range(60)))
    time.sleep(5)
    replies = [[client.reply() for _ in range(120)] for client in clients.values()]
    say("HSETs that ran:", written := [it.count(1) for it in replies], "and the last replies:", [it[-1] for it in replies])
    return written != [60, 60]


main(scenario)
