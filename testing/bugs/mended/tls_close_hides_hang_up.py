"""A node begins a write after its client has ended TLS, and that write replaces a later one.

asyncio closes a connection by sending close_notify, and keeps the socket open until it hears from the server. Flushes take
0.7 s. The client pipelines ten SETs of one key, gives up after 3 s, and writes `new` at another node. The control closes the
socket too. Another client adds to its slow pipeline meanwhile, and must have all of it run.
"""

import ssl
import time
from contextlib import suppress

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    client, patient, other = (rig.client(node, timeout=20) for node in (0, 0, 1))
    assert until(lambda: client("SET", "key", "first") == "OK", 20)
    for node in rig.nodes:
        rig.spoil_flushes(node, "delay_enter=700ms")
    deadline = time.monotonic() + 3
    client.sock.sendall(client.pack("SET", "key", "old".ljust(4000)) * 10)
    patient.sock.sendall(patient.pack("SET", "other", "value") * 8)
    while time.monotonic() < deadline:
        client.reply()
    echoes = [str(number) * 4000 for number in range(10)]
    for text in echoes:
        patient.send("ECHO", text)
    time.sleep(0.1)
    client.sock.setblocking(False)
    with suppress(ssl.SSLError):
        client.close() if CONTROL else client.sock.unwrap()
    assert until(lambda: other("SET", "key", "new") == "OK", 20)
    time.sleep(2.5)
    say("the value:", value := rig.ask(2, "GET", "key", seconds=20).strip())
    assert [patient.reply() for _ in range(18)][8:] == echoes
    return value != "new"


main(scenario)
