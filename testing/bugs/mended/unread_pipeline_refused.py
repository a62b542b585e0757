"""A healthy client has writes refused, because its replies have filled its window while its slow commands run.

It sends 60 GETs of 4 KB and 60 HSETs of one hash, and reads only once those have had their time. Flushes take 60 ms.
The control's GETs are of a small value. So they are on a kernel that cannot be told to probe a full window often.
"""

import socket
import time
from pathlib import Path

from rig import CONTROL, Client, ip, main, say, until

IS_FULL = not CONTROL and Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists()


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    clients = {"node": rig.client(0, timeout=30), "proxy": Client(socket.create_connection((ip(5), 6379), 30))}
    assert until(lambda: clients["proxy"]("SET", "big", "x" * (4000 if IS_FULL else 4)) == "OK", 20)
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=60ms")
    for name, client in clients.items():
        commands = [("GET", "big")] * 60 + [("HSET", name, it, it) for it in range(60)]
        client.sock.sendall(b"".join(client.pack(*it) for it in commands))
    time.sleep(6)
    written = [[client.reply() for _ in range(120)].count(1) for client in clients.values()]
    say("HSETs that ran:", written)
    return written != [60, 60]


main(scenario)
