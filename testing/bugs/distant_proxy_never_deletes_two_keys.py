"""With the planned round trip at 550 ms, a proxy refuses every DEL of two keys, though nothing is wrong.

Relays add that round trip between five nodes and a proxy, and the plan states it. With --control each DEL has one key.
"""

import time

from rig import CONTROL, Error, main, option, say, until

ROUND_TRIP_MS = option("round-trip", 550)


def scenario(rig):
    for machine in (0, 1, 2, 3, 4, 50):
        rig.machine(machine)
    relays = rig.relay([0, 1, 2, 3, 4, 50], range(5))
    rig.others.append(relays.process)
    rig.form(shards=4, flags=["--round-trip-ms", ROUND_TRIP_MS])
    client = rig.proxy("proxy", on=rig.machine(50))[1]
    client.sock.settimeout(30)
    assert until(lambda: client("SET", "one", 1) == client("SET", "two", 2) == "OK", 20)
    relays.round_trip = ROUND_TRIP_MS / 1000
    time.sleep(3)
    assert until(lambda: client("SET", "one", 1) == "OK", 30), "the proxy writes nothing"
    assert client("MGET", "one", "two") == ["1", "2"]
    for _ in range(8):
        began = time.monotonic()
        reply = client("DEL", "one", *["two"] * (not CONTROL))
        say(f"after {time.monotonic() - began:.2f} s: {reply}")
        if not (isinstance(reply, Error) and reply.startswith("TRYAGAIN")):
            return False
    return True


main(scenario, seconds=140)
