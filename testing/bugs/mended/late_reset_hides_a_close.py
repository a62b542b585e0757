"""A node ranks a write after its client has closed a long pipeline, and that write replaces a later one.

The hang-up waits behind the unsent SETs, so the node learns of it only from the reset that answers its next reply. That comes
too late from a client that is further off than the node's peers. Here it is dropped. The control's pipeline is short.
"""

import time
from contextlib import suppress

from rig import CONTROL, main, say, until


def is_replaced(rig, key):
    client, other, deadline = rig.client(0), rig.client(1), time.monotonic() + 3
    rig.rule(f"tcp sport {client.sock.getsockname()[1]} tcp flags & rst != 0 drop")
    client.sock.settimeout(0.5)
    with suppress(TimeoutError):
        client.sock.sendall(client.pack("SET", key, "old".ljust(4000)) * (15 if CONTROL else 3000))
    client.sock.settimeout(10)
    while time.monotonic() < deadline:
        client.reply()
    time.sleep(0.1)
    client.close()
    assert until(lambda: other("SET", key, "new") == "OK", 20)
    time.sleep(2)
    say("the value:", value := rig.ask(2, "GET", key, seconds=20).strip())
    return value == "old"


def scenario(rig):
    rig.form()
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=300ms")
    return any(is_replaced(rig, f"key{attempt}") for attempt in range(6))


main(scenario)
