"""A proxy's connection that is older than a reset must not write after it, even if the nodes have restarted since, with fast clocks.

The control restarts no node.
"""

import signal
import socket
import time
from pathlib import Path

from rig import CONTROL, Client, main, say, until


def scenario(rig):
    rig.form()
    _, old = rig.proxy("proxy")

    def connect():
        sock = socket.socket(socket.AF_UNIX)
        sock.settimeout(5)
        sock.connect(str(rig.root / "proxy.sock"))
        return Client(sock)

    mistake = ("PAWL.SET", "m:acme:key", 999999, "mistake")
    assert until(lambda: old(*mistake) == "OK", 10)
    time.sleep(3)
    rig.must("reset", "m:acme:key", "good", "--version=8", "--yes")
    say("after the operator's command:", connect()("PAWL.GET", "m:acme:key"))
    time.sleep(2)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    for node in [] if CONTROL else rig.nodes:
        rig.kill(node, how=signal.SIGTERM)
        rig.start(node, under=["env", f"LD_PRELOAD={library}", "FAKETIME=+0 x4"])
        assert rig.await_ready(*rig.nodes, seconds=30)
        time.sleep(1)
    for _ in range(12):  # Other programs connect, and only read.
        connect()("GET", "other")
        time.sleep(0.5)
    reply = old(*mistake)
    now = rig.ask(0, "PAWL.GET", "m:acme:key", seconds=10)
    say("the old connection's repeat:", reply, "| the register:", now)
    return now == [999999, "mistake"]


main(scenario)
