"""A stopping node accepts a client, and then says nothing until it exits.

The nodes are 600 ms apart, so the node stays for at least that long. The client connects 0.1 s after SIGTERM, as one that
was just sent away does. It has shown if the client is kept until the exit. The control's nodes are near each other.
"""

import signal
import time

from rig import CONTROL, main, say


def scenario(rig):
    relays = rig.relay(range(5), range(5))
    rig.form(flags=["--round-trip-ms", 600])
    relays.round_trip = 0 if CONTROL else 0.6
    # The nodes' estimates of the distance take this long to rise.
    time.sleep(0 if CONTROL else 21)
    # It takes five round trips or more, and this plan gives it 9 s.
    assert rig.ask(2, "SET", "key", "value", seconds=30, timeout=9) == "OK"
    rig.client(2).send("SET", "key", "under way")
    rig.send_signal(signal.SIGTERM, 0)
    time.sleep(0.1)
    assert CONTROL or rig.running[0].poll() is None, "the node did not wait for its peers"
    began = time.monotonic()
    say(rig.ask(0, "GET", "key"), f"after {(took := time.monotonic() - began):.2f} s")
    return took > 0.4


main(scenario)
