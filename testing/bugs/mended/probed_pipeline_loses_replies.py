"""A client whose slow pipeline ends in a close loses its replies if it is busy for 9 s, though it may take 10 s.

It sends 45 GETs of 4 KB and 25 HSETs of one hash. Then it sends QUIT, or its server gets SIGTERM. Flushes take 60 ms, so
the server is busy for over a second, and has the full window probed. The control's flushes are quick.
"""

import signal
import socket
import time
from contextlib import suppress

from rig import CONTROL, Client, ip, main, say, until

GETS, HSETS = 45, 25


def scenario(rig):
    rig.form()
    clients = {}
    for number, ending in enumerate(["QUIT", "SIGTERM"]):
        rig.remote_proxy(5, port := 6379 + number)
        clients[f"node, at {ending},"] = rig.client(3 + number, timeout=20)
        clients[f"proxy, at {ending},"] = Client(socket.create_connection((ip(5), port), 20))
    stopped = [rig.running[4], rig.others[-1]]
    for client in clients.values():
        assert until(lambda client=client: client("SET", "big", "x" * 4000) == "OK", 20)
    for node in [] if CONTROL else [0, 1, 2]:
        rig.spoil_flushes(node, "delay_enter=60ms")
    for name, client in clients.items():
        commands = [("GET", "big")] * GETS + [("HSET", name, it, it) for it in range(HSETS)]
        client.sock.sendall(b"".join(client.pack(*it) for it in commands + [("QUIT",)] * ("QUIT" in name)))
    time.sleep(2.5)
    for process in stopped:
        process.send_signal(signal.SIGTERM)
    time.sleep(6.5)
    shown = False
    for name, client in clients.items():
        answered = 0
        with suppress(OSError):
            for _ in range(GETS + HSETS):
                answered += client.reply() == 1
        made = rig.ask(1, "HLEN", name, seconds=20)
        say(f"the {name} made {made} writes, and answered {answered}")
        assert made > 0
        shown |= answered < made
    return shown


main(scenario)
