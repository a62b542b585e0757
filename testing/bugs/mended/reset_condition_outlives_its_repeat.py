"""A conditional SET whose connection was reset takes a lock, after its repeat has been told that another holds it.

The client does as docs/commands.md says: its value is unique, and it repeats the SET with GET when the connection breaks.
The proxy's packets to the nodes are held for 1.5 s, and the reset comes after 0.2 s of that. With --control it comes
after 1.2 s, and the proxy calls the write off. With --node the first SET goes to a node, whose packets to its peers are held.
"""

import signal
import socket
import struct
import time

from rig import CONTROL, Client, Error, flag, ip, main, say, until


def scenario(rig):
    for machine in (0, 50):
        rig.machine(machine)
    network = rig.relay([0], [1, 2, 3, 4]).process if flag("node") else rig.relay([50], range(5)).process
    rig.others.append(network)
    rig.form()
    rig.remote_proxy(50, 6400)
    second, holder = rig.client(1), rig.client(2)

    for attempt in range(3):
        lock = f"lock-{attempt}"
        first = rig.client(0) if flag("node") else Client(socket.create_connection((ip(50), 6400), 3))
        assert holder("SET", lock, "theirs", "NX") == "OK"
        assert until(lambda first=first: first("SET", "other", 1) == "OK", 10)
        network.send_signal(signal.SIGSTOP)
        first.send("SET", lock, "mine", "NX", "GET")
        began = time.monotonic()
        time.sleep(0.05 if flag("node") else 1.2 if CONTROL else 0.2)
        # The server gets a reset, as it would from a load balancer or a firewall that broke the connection.
        first.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        first.close()
        time.sleep(0.05)
        assert second("SET", lock, "mine", "NX", "GET") == "theirs"
        assert holder("DELIFEQ", lock, "theirs") == 1 and holder("GET", lock) is None
        time.sleep(max(0, began + (0 if flag("node") else 1.5) - time.monotonic()))
        network.send_signal(signal.SIGCONT)
        time.sleep(1.5)
        found = holder("GET", lock)
        say(f"the repeat was told 'theirs', and the holder then released the lock. Now it has: {found}")
        assert not isinstance(found, Error)
        if found is not None:
            return True
    return False


main(scenario, seconds=60)
