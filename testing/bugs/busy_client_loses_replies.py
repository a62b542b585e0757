"""On SIGTERM a node must not drop the replies of a live client that is busy for under a second.

The client has 180 KB of replies to read, sends one more request just after the signal, and begins to read 0.8 s later.
In the control it begins after 0.2 s.
"""

import signal
import time
from contextlib import suppress

from rig import CONTROL, Client, main, say


def scenario(rig):
    rig.form()
    rig.load(45, 4000)
    client, keys = rig.client(0, timeout=10), [f"new{index}" for index in range(40)]
    commands = [("GET", f"key{index}") for index in range(45)] + [("SET", key, "x") for key in keys]
    client.sock.sendall(b"".join(Client.pack(*it) for it in commands))
    time.sleep(0.1)
    rig.send_signal(signal.SIGTERM, 0)
    time.sleep(0.05)
    with suppress(OSError):
        client.send("PING")
    time.sleep(0.2 if CONTROL else 0.8)
    answered = sum(client.reply() == "OK" for _ in commands)
    made = rig.client(1).many([("GET", key) for key in keys]).count("x")
    say(f"made {made} writes, and answered {answered} |", rig.log("node-0").splitlines()[-1])
    return answered < made


main(scenario)
