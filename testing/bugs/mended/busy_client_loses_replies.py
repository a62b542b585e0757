"""On SIGTERM neither a proxy nor a node may drop the replies of a live client that is busy for under a second.

The client has 180 KB of replies to read, sends one more request just after the signal, and begins to read 0.8 s later.
An idle client must not be kept waiting meanwhile. In the control the busy one begins after 0.2 s.
"""

import signal
import socket
import time
from contextlib import suppress

from rig import CONTROL, Client, ip, main, say


def loses_replies(rig, name, server, connect):
    client, idle, keys = connect(), connect(), [f"{name}{index}" for index in range(40)]
    assert idle("SET", name, "x") == "OK"
    commands = [("GET", f"key{index}") for index in range(45)] + [("SET", key, "x") for key in keys]
    client.sock.sendall(b"".join(Client.pack(*it) for it in commands))
    time.sleep(0.1)
    server.send_signal(signal.SIGTERM)
    time.sleep(0.05)
    with suppress(OSError):
        client.send("PING")
    time.sleep(0.2 if CONTROL else 0.8)
    idle.sock.settimeout(0.1)
    ending = idle.reply()
    answered = 0
    with suppress(OSError):
        for _ in commands:
            answered += client.reply() == "OK"
    made = rig.client(1).many([("GET", key) for key in keys]).count("x")
    say(f"the {name} made {made} writes, and answered {answered}. Its idle client got: {ending}")
    assert made > 0
    return answered < made or "timed out" in ending


def scenario(rig):
    rig.form()
    rig.load(45, 4000)
    rig.remote_proxy(50, 6379)
    at_proxy = loses_replies(rig, "proxy", rig.others[-1], lambda: Client(socket.create_connection((ip(50), 6379), 10)))
    return loses_replies(rig, "node", rig.running[0], lambda: rig.client(0, timeout=10)) or at_proxy


main(scenario)
