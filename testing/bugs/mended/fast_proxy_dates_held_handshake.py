"""A proxy's own clock must not decide whether a connection is older than a reset, even if the network has held its handshake.

The proxy's clock runs fast. A client connects before the reset, the end of its handshake is held for under a second, and its
write must then be refused. The control gives the proxy a true clock.
"""

import socket
import time
from pathlib import Path

from rig import CONTROL, Client, ip, main, option, say, sh, until

KEY, MACHINE, PORT = "m:acme:key", 50, 6400
MISTAKE = ("PAWL.SET", KEY, 999999, "mistake")
# After a second the kernel repeats its half of the handshake, and the proxy then takes the connection for an old one.
HOLD = 0.85


def scenario(rig):
    rig.form()
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    fast = [] if CONTROL else ["env", f"LD_PRELOAD={library}", f"FAKETIME=+0 x{option('rate', 2.0)}"]
    rig.begin("proxy", "--listen", f"0.0.0.0:{PORT}", "--allow-remote", on=[*rig.machine(MACHINE), *fast])
    assert until(lambda: f":{PORT} " in sh(*rig.machine(MACHINE), "ss", "-ltn"), 30), rig.log("proxy")
    rig.put(0, "other", 1, "value")
    reader, tries = rig.client(0), 0

    for _ in range(5):  # A stall of the machine can only hide the bug.
        rig.put(0, *MISTAKE[1:])
        time.sleep(1)
        rig.hold(MACHINE, PORT)
        reset = rig.begin("reset", KEY, "good", "--version=8", "--yes")
        clients, old = [], None
        # A connection that was made while the mistake could still be read is older than the reset.
        while reset.poll() is None:
            began = time.monotonic()
            clients.append(Client(socket.create_connection((ip(MACHINE), PORT), 4)))
            if reader("PAWL.GET", KEY) != [999999, "mistake"]:
                break
            old, connected = clients[-1], began
            time.sleep(0.02)
        assert until(lambda: reader("PAWL.GET", KEY) == [8, "good"], 10, 0.005), rig.log("reset")
        rig.put(0, KEY, 9, "better")
        if not old:  # The reset was too quick for any connection.
            rig.release(MACHINE)
            assert reset.wait() == 0, rig.log("reset")
            continue
        tries += 1
        took = time.monotonic() - connected
        time.sleep(max(0, HOLD - took))
        rig.release(MACHINE)
        reply = old(*MISTAKE)
        assert reset.wait() == 0, rig.log("reset")
        now = rig.ask(0, "PAWL.GET", KEY, seconds=10)
        say(f"{took:.2f} s after the connection was made, the reset had been read and version 9 was acknowledged")
        say(f"that connection's write: {reply} | the register: {now}")
        if now == [999999, "mistake"]:
            return True
    assert tries, "no connection was older than its reset"
    return False


main(scenario, 100)
