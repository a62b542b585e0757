"""On SIGTERM a node or a proxy must not exit while its replies are still on their way over a narrow link.

A client sends a pipeline, and one more request after the signal, which is never read. That has the kernel
reset the connection at the exit, and drop what it has not sent. The control leaves that request out.
"""

import signal
import socket
import time
from contextlib import suppress

from rig import CONTROL, Client, ip, main, say, until

COUNT, PROXY, PORT = 40, 50, 6380


def loses_replies(rig, name, process, client):
    keys = [f"{name}{index}" for index in range(COUNT)]
    commands = [("SET", key, "x") for key in keys[:1]] + [("GET", f"key{index}") for index in range(COUNT)]
    commands += [("SET", key, "x") for key in keys[1:]]
    client.sock.sendall(b"".join(Client.pack(*it) for it in commands))
    assert client.reply() == "OK"
    process.send_signal(signal.SIGTERM)
    time.sleep(0.05)
    answered = 1
    with suppress(OSError):
        if not CONTROL:
            client.send("PING")
    with suppress(OSError):
        for _ in commands[1:]:
            answered += client.reply() == "OK"
    process.wait()
    made = rig.client(1).many([("GET", key) for key in keys]).count("x")
    say(f"{name} made {made} writes, and answered {answered}")
    return answered < made


def scenario(rig):
    rig.form()
    rig.load(COUNT, 4000)
    rig.remote_proxy(PROXY, PORT)
    at_proxy = Client(socket.create_connection((ip(PROXY), PORT), 10))
    assert until(lambda: at_proxy("SET", "first", "x") == "OK", 20)
    at_node = rig.client(0, timeout=10)
    for machine in (PROXY, 0):
        rig.narrow(machine, 2, outward=True)
    results = [loses_replies(rig, "proxy", rig.others[-1], at_proxy), loses_replies(rig, "node-0", rig.running[0], at_node)]
    return any(results)


main(scenario)
