"""A client that ends its pipeline with QUIT loses replies if it is busy for 4 s, though it may take 10 s.

It sends 45 GETs of 4 KB, 40 SETs and QUIT (with --shut it shuts its sending side). In the control it reads after 0.3 s.
"""

import socket
import time
from contextlib import suppress

from rig import CONTROL, Client, flag, ip, main, option, say, until


def scenario(rig):
    rig.form()
    rig.load(60, 4000)
    rig.remote_proxy(5, 6379)
    clients = {"node": rig.client(0, timeout=20), "proxy": Client(socket.create_connection((ip(5), 6379), 20))}
    assert until(lambda: clients["proxy"]("SET", "warm", "up") == "OK", 20)
    gets, shown = option("gets", 45), False
    for name, client in clients.items():
        commands = [("GET", f"key{it}") for it in range(gets)] + [("SET", f"{name}{it}", "x") for it in range(40)]
        client.sock.sendall(b"".join(client.pack(*it) for it in commands + [("QUIT",)] * (not flag("shut"))))
        if flag("shut"):
            socket.socket.shutdown(client.sock, socket.SHUT_WR)
    time.sleep(0.3 if CONTROL else option("busy", 4.0))
    for name, client in clients.items():
        replies = []
        with suppress(OSError):
            for _ in commands:
                replies.append(client.reply())
        made = rig.client(1).many([("GET", f"{name}{it}") for it in range(40)]).count("x")
        say(f"the {name} made {made} writes, and answered {replies.count('OK')}; last: {replies[-1][:60]}")
        shown |= replies.count("OK") < made
    return shown


main(scenario)
