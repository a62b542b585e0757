"""A slow reader loses the replies of writes that were made, because the server's closed socket is sent more input.

It sends 45 GETs of 4 KB and 25 SETs. Then it sends QUIT, or its server gets SIGTERM. It sends a PING 1 s later and another
at 5 s, as a library that checks its connection does, and reads at 6 s. The control sends no PING.
"""

import signal
import socket
import time
from contextlib import suppress

from rig import CONTROL, Client, ip, main, say, until

GETS, SETS = 45, 25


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
    for name, client in clients.items():
        commands = [("GET", "big")] * GETS + [("SET", f"{name}{it}", "x") for it in range(SETS)]
        client.sock.sendall(b"".join(client.pack(*it) for it in commands + [("QUIT",)] * ("QUIT" in name)))
    time.sleep(1)
    for process in stopped:
        process.send_signal(signal.SIGTERM)
    for pause in (1, 4):
        time.sleep(pause)
        for client in [] if CONTROL else clients.values():
            with suppress(OSError):
                client.send("PING")
    time.sleep(1)
    shown = False
    for name, client in clients.items():
        answered = 0
        with suppress(OSError):
            for _ in range(GETS + SETS):
                answered += client.reply() == "OK"
        made = rig.client(1).many([("GET", f"{name}{it}") for it in range(SETS)]).count("x")
        say(f"the {name} made {made} writes, and answered {answered}")
        assert made > 0
        shown |= answered < made
    assert [process.wait(5) for process in stopped] == [0, 0]
    return shown


main(scenario)
