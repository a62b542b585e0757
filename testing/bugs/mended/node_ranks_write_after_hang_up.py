"""A node gives a write its rank after its client has waited for over a second and hung up, so it could replace a later one.

The node is 200 ms from its peers. The client hangs up as the last SET of its pipeline begins. It tries several times,
since its hang-up may be late. In the control it sends no such SET.
"""

import time

from rig import CONTROL, main, say, until


def lands(rig, key):
    client = rig.client(0)
    client.sock.sendall(b"".join(client.pack("SET", key, it) for it in ["slow"] * 3 + ["old"] * (not CONTROL)))
    replies = [client.reply() for _ in range(3)]
    client.close()
    time.sleep(2)
    say(replies, value := rig.ask(1, "GET", key, seconds=10))
    return replies != ["OK"] * 3 or value != "slow"


def scenario(rig):
    relays = rig.relay([0], [1, 2, 3, 4])
    rig.form()
    relays.round_trip = 0.2
    assert until(lambda: rig.ask(0, "SET", "warm", "up") == "OK", 20)
    return all(lands(rig, f"key{attempt}") for attempt in range(5))


main(scenario)
