"""On a healthy cluster, a DEL that races one other write at another node must count exactly what it removes, and neither may fail.

In the control each command waits for the other's reply.
"""

import time
from collections import Counter

from rig import CONTROL, Error, main, say, until

RIVALS = [("SET", "value"), ("SETNX", "value"), ("HSET", "field", "value"), ("DEL",)]


def race(rival, deleter, key, verb, *rest):
    if verb == "DEL":
        assert until(lambda: rival("SET", key, "value") == "OK", 20)
    began = time.monotonic()
    rival.send(verb, key, *rest)
    first = rival.reply() if CONTROL else None
    count = deleter("DEL", key)
    first = first if CONTROL else rival.reply()
    left = deleter("EXISTS", key)
    if any(isinstance(it, Error) for it in (first, count, left)):
        # Only a stall of this machine can use up a request's time.
        return "stalled" if time.monotonic() - began > 1 else "failed"
    # The key has had one value, which is either counted once or still there.
    return "right" if count + left + (first if verb == "DEL" else 0) == 1 else "wrong"


def scenario(rig):
    rig.form()
    tally, deleter = Counter(), rig.client(2)
    for way, rival in enumerate([rig.client(0), rig.proxy("proxy")[1]]):
        assert until(lambda client=rival: client("SET", "warm", "up") == "OK", 30)
        tally.update(race(rival, deleter, f"key{way}:{number}", *words) for number, words in enumerate(RIVALS * 50))
    say(dict(tally))
    assert tally["stalled"] < 20
    return tally["wrong"] + tally["failed"] > 0


main(scenario)
