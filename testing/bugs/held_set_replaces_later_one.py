"""A plain SET that the network holds replaces one that was acknowledged after its client had given up.

The held write is, byte for byte, one that was sent when it arrived. In the control both writes have versions.
"""

import socket
import time

from rig import CONTROL, Client, ip, main, say, until

PROXY, PORT = 9, 6379


def write(key, version, value):
    return ("PAWL.SET", key, version, value) if CONTROL else ("SET", key, value)


def replaces_later_one(rig, key):
    client = Client(socket.create_connection((ip(PROXY), PORT), 60))
    assert until(lambda: client("GET", key) is None, 30)
    rig.hold(PROXY, PORT)
    client.send(*write(key, 1, "held"))
    time.sleep(3)  # The client gives up, and writes something else at a node.
    assert until(lambda: rig.ask(1, *write(key, 2, "later")) == "OK", 20)
    rig.release(PROXY)
    reply, final = client.reply(), rig.ask(2, "GET", key, seconds=20)
    say(f"the held write got {reply!r}, and the register holds {final!r}")
    assert final in ("held", "later"), final
    return final == "held"


def scenario(rig):
    rig.form()
    rig.remote_proxy(PROXY, PORT)
    # A proxy that has just stalled refuses every write, so there are three tries.
    return any(replaces_later_one(rig, f"key{number}") for number in range(3))


main(scenario)
