"""A proxy begins a write after its client has closed a long pipeline, and that write replaces a later one.

The client fills its socket with SETs of one key, so its hang-up waits behind them. Flushes take 0.3 s. It reads replies for
3 s, closes, and writes a new value at a node. The control's pipeline fits in the proxy's socket.
"""

import socket
import time
from contextlib import suppress

from rig import CONTROL, Client, ip, main, say, until


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    client, other = Client(socket.create_connection((ip(5), 6379), 10)), rig.client(1)
    assert until(lambda: client("SET", "key", "first") == "OK", 20)
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=300ms")
    deadline = time.monotonic() + 3
    client.sock.settimeout(0.5)
    with suppress(TimeoutError):
        client.sock.sendall(client.pack("SET", "key", "old".ljust(4000)) * (15 if CONTROL else 3000))
    client.sock.settimeout(10)
    while time.monotonic() < deadline:
        client.reply()
    time.sleep(0.1)
    client.close()
    assert until(lambda: other("SET", "key", "new") == "OK", 20)
    time.sleep(2)
    say("the value:", value := rig.ask(2, "GET", "key", seconds=20).strip())
    return value != "new"


main(scenario)
