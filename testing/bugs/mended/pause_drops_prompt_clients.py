"""A proxy or a node that was paused for 11 s dropped, as it woke, clients that had taken every byte that it had sent.

The control pauses them for 2 s, which is well within the 10 s that a client has to take a reply.
"""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Client, main, say, until

# Each client asks for 12 MB, which is more than its socket holds.
CLIENTS, READS, VALUE = 4, 3000, "x" * 4000
PORT, TIMEOUT = 6390, 60


def connect_to_proxy():
    try:
        return Client(socket.create_connection(("127.0.0.1", PORT), TIMEOUT))
    except ConnectionRefusedError:
        return None


def is_dropped(client):
    try:
        return any(client.reply().startswith("BROKEN") for _ in range(READS))
    except OSError:
        return True


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, VALUE)
    servers = [rig.begin("proxy", "--listen", f"127.0.0.1:{PORT}"), rig.running[0]]
    clients = [until(connect_to_proxy, 30) for _ in range(CLIENTS)]
    clients += [rig.client(0, timeout=TIMEOUT) for _ in range(CLIENTS)]
    for client in clients:
        assert until(lambda: client("GET", "key") == VALUE, 30)
    for client in clients:
        client.sock.sendall(client.pack("GET", "key") * READS)
    time.sleep(2)
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(len(clients)) as pool:
        verdicts = pool.map(is_dropped, clients)
        time.sleep(2 if CONTROL else 11)
        for server in servers:
            server.send_signal(signal.SIGCONT)
        dropped = list(verdicts)
    say(f"of {CLIENTS} clients each, the proxy dropped {sum(dropped[:CLIENTS])} and the node {sum(dropped[CLIENTS:])}")
    return any(dropped)


main(scenario)
