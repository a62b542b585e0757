"""Conditions that failed on missing keys took memory, until other writes got OOM. A DEL of a missing key left no name.

In the control there are too few to reach the quota.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    for node in rig.nodes:
        rig.kill(node)
        rig.start(node, flags=["--max-memory", "2"])
        assert rig.await_ready(node)
    _, proxy = rig.proxy("proxy")
    assert until(lambda: proxy("SET", "key", "value") == "OK", 20)
    assert proxy("DEL", "key") == 1
    first = proxy("PAWL.INFO", "key")
    # The replicas forget the reservations of those writes.
    time.sleep(3)
    assert proxy("DEL", "key") == 0
    second = proxy("PAWL.INFO", "key")
    say("PAWL.INFO after each DEL:", first, second)

    for index in range(30 if CONTROL else 6000):
        verb, *rest = [("DELIFEQ", "mine"), ("HDEL", "field"), ("SET", "value", "XX")][index % 3]
        assert (reply := proxy(verb, f"{index:0500}", *rest)) in (0, None), reply
    used, reply = rig.metrics(0)["pawl_memory_used_bytes"], proxy("SET", "another", "value")
    say(f"{used:.0f} bytes are used, and a SET gets", reply)
    return reply != "OK" or first == second


main(scenario)
