"""A proxy's connection that is older than a reset must not write after it, whatever the nodes' clocks do.

The nodes' clocks run four times too fast. The connection is made just before the reset, and repeats the mistaken write
0.3 s after it. The control gives the nodes true clocks.
"""

import signal
import socket
import time
from pathlib import Path

from rig import CONTROL, Client, main, option, say, until

KEY = "m:acme:key"
MISTAKE = ("PAWL.SET", KEY, 999999, "mistake")


def scenario(rig):
    rig.form()
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    for node in [] if CONTROL else rig.nodes:
        rig.kill(node, how=signal.SIGTERM)
        rig.start(node, under=["env", f"LD_PRELOAD={library}", f"FAKETIME=+0 x{option('rate', 4.0)}"])
        assert rig.await_ready(*rig.nodes, seconds=30)
        time.sleep(1)
    rig.proxy("proxy")

    def connect():
        sock = socket.socket(socket.AF_UNIX)
        sock.settimeout(5)
        sock.connect(str(rig.root / "proxy.sock"))
        return Client(sock)

    for _ in range(5):  # A stall of the machine can only hide the bug.
        assert until(lambda: connect()(*MISTAKE) == "OK", 10)
        time.sleep(1.5)
        reset = rig.begin("reset", KEY, "good", "--version=8", "--yes")
        old = connected = None
        # A connection that can still read the mistake is older than the reset.
        while reset.poll() is None:
            client, began = connect(), time.monotonic()
            if client("PAWL.GET", KEY) == [999999, "mistake"]:
                old, connected = client, began
            time.sleep(0.02)
        assert reset.returncode == 0, rig.log("reset")
        took = time.monotonic() - connected
        rig.put(0, KEY, 9, "better")
        time.sleep(0.3)
        connect()("SET", "other", "value")  # Another program connects, and writes another key.
        reply = old(*MISTAKE)
        now = rig.ask(0, "PAWL.GET", KEY, seconds=10)
        say(f"the reset ended {took:.2f} s after the connection came, and version 9 was acknowledged")
        say(f"the old connection's repeat: {reply} | the register: {now}")
        if now == [999999, "mistake"]:
            return True
    return False


main(scenario, 140)
