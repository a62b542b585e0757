"""A node that lingers after SIGTERM still accepts clients, completes TLS, and then says nothing until it exits.

Nodes are 100 ms apart and the plan says so. A client connects 0.2 s after SIGTERM, as one that was just sent away does.
It has shown if the client waits over a second for a refusal or a close. The control's nodes are near each other.
"""
from rig import *
def scenario(rig):
    relays = rig.relay(range(5), range(5))
    relays.round_trip = 0 if CONTROL else option("ms", 100) / 1000
    rig.form(flags=["--round-trip-ms", option("ms", 100)])
    time.sleep(3)
    assert until(lambda: rig.ask(2, "SET", "a", "b") == "OK", 20)
    rig.send_signal(signal.SIGTERM, 0)
    time.sleep(0.2)
    began = time.monotonic()
    say(rig.ask(0, "GET", "a"), "after", round(took := time.monotonic() - began, 2), "s")
    return took > 1
main(scenario)
