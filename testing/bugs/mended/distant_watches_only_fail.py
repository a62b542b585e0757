"""A watch had 1.8 s whatever the plan's round trip, so at 600 ms those through the proxy got only errors.

Relays add 600 ms to every round trip between five nodes and a proxy. In the control nothing is added.
"""

import socket
import time

from rig import CONTROL, Client, Rig, ip, main, say, until

PROXY, PORT = 50, 6000


def scenario(rig: Rig) -> bool:
    relays = rig.relay([*range(5), PROXY], range(5))
    rig.form("abcde", shards=8, flags=["--round-trip-ms", 600])
    rig.remote_proxy(PROXY, PORT)
    watcher, writer = (Client(socket.create_connection((ip(PROXY), PORT), 30)) for _ in range(2))
    relays.round_trip = 0 if CONTROL else 0.6
    assert until(lambda: writer("GET", "nothing") is None, 20), "the proxy reads nothing"
    cursors = {f"{{fence}}{it}": "0" for it in range(1024)}
    for expected in ([None] * len(cursors), ["on"], []):
        began = time.monotonic()
        watcher.send("PAWL.WATCH", 20_000 if expected else 0, *(word for pair in cursors.items() for word in pair))
        if expected == ["on"]:
            assert writer("SET", "{fence}0", "on") == "OK"
        reply = watcher.reply()
        say(f"after {time.monotonic() - began:.1f} s: {str(reply)[:80]}")
        if not isinstance(reply, list) or [change[3] for change in reply] != expected:
            return True
        cursors.update(change[:2] for change in reply)
    return False


main(scenario)
