"""A client closes just after it has sent a write to a node, whose packets to its peers are held. A later write must stand.

It tries each kind of write, and each way to close: of TCP, of TLS alone, and by a reset. With --control nothing is held.
"""

import signal
import socket
import ssl
import struct
import time
from contextlib import suppress

from rig import CONTROL, Error, main, say, until

# What the key holds first, the write that is given up, the later write, and the read.
WRITES = [
    (("SET", "first"), ("SET", "old"), ("SET", "new"), ("GET",)),
    (("SET", "first"), ("DEL",), ("SET", "new"), ("GET",)),
    (("SET", "first"), ("SET", "old", "XX"), ("SET", "new"), ("GET",)),
    (("HSET", "f", "first"), ("HSET", "f", "old"), ("HSET", "f", "new"), ("HGET", "f")),
    (("HSET", "f", "first"), ("HDEL", "f"), ("HSET", "f", "new"), ("HGET", "f")),
]


def close(client):
    client.close()


def end_tls(client):
    client.sock.setblocking(False)
    with suppress(ssl.SSLWantReadError):
        client.sock.unwrap()


def reset(client):
    client.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()


def scenario(rig):
    rig.machine(0)
    network = rig.relay([0], [1, 2, 3, 4]).process
    rig.others.append(network)
    rig.form()
    standby, shown = rig.client(1), False

    def run(key, command):
        replies = []
        assert until(lambda: replies.append(standby(command[0], key, *command[1:])) or not isinstance(replies[-1], Error), 10), replies
        return replies[-1]

    for way in (close, end_tls, reset):
        cases = {f"{way.__name__}-{index}": it for index, it in enumerate(WRITES)}
        for key, (first, *_) in cases.items():
            run(key, first)
        assert until(lambda: rig.ask(0, "SET", "other", 1) == "OK", 10)
        clients = {key: rig.client(0) for key in cases}
        if not CONTROL:
            network.send_signal(signal.SIGSTOP)
        for key, (_, old, *_) in cases.items():
            clients[key].send(old[0], key, *old[1:])
        for client in clients.values():
            client.sock.settimeout(0.01)
            with suppress(TimeoutError):
                assert client.sock.recv(999).startswith(b"-") or CONTROL, "the write was not held"
            way(client)
        for key, (_, _, new, _) in cases.items():
            run(key, new)
        network.send_signal(signal.SIGCONT)
        # The node has ended them all by its deadline.
        time.sleep(2)
        found = {key: run(key, read) for key, (*_, read) in cases.items()}
        say(found)
        shown |= set(found.values()) != {"new"}
    return shown


main(scenario, seconds=90)
