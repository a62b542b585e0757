"""After a short stall, a node goes on refusing a steady load of writes that it carried before.

The nodes are 60 ms apart, which needs no --round-trip-ms. Two of them are paused for 2 s, and writes that are sent
5 s or more after that must not fail. With --control none is.
"""

import random
import threading
import time
from collections import Counter

from rig import CONTROL, Error, main, option, say

CLIENTS, PERIOD, AFTER = option("clients", 300), 1.0, option("after", 20)


def scenario(rig):
    for node in range(5):
        rig.machine(node)
    relays = rig.relay(range(5), range(5))
    rig.others.append(relays.process)
    rig.form(shards=option("shards", 1))
    clients = [rig.client(0, timeout=6) for _ in range(CLIENTS)]
    relays.round_trip = option("round-trip-ms", 60) / 1000
    time.sleep(2)
    began, ended = time.monotonic(), []
    healed = began + 10

    def write(number):
        due, version = began + random.random() * PERIOD, 0
        while due < healed + AFTER:
            time.sleep(max(0, due - time.monotonic()))
            sent, version = time.monotonic(), version + 1
            reply = clients[number]("PAWL.SET", f"key{number}", version, "value")
            ended.append((sent - healed, reply))
            if reply.startswith("BROKEN"):
                clients[number] = rig.client(0, timeout=6)
            due = max(due + PERIOD, time.monotonic() + random.random() * PERIOD * (time.monotonic() > due + PERIOD))

    threads = [threading.Thread(target=write, args=[it], daemon=True) for it in range(CLIENTS)]
    for thread in threads:
        thread.start()
    time.sleep(8)
    if not CONTROL:
        rig.pause(3, 4)
    time.sleep(2)
    rig.wake(3, 4)
    for thread in threads:
        thread.join()
    for second in range(-10, AFTER, 2):
        replies = Counter(it[:34] for at, it in ended if second <= at < second + 2)
        say(f"sent {second:3} s after the fault:", dict(replies))
    assert not any(isinstance(it, Error) for at, it in ended if -7 < at < -4), "the load was not carried before the fault"
    return sum(isinstance(it, Error) for at, it in ended if at >= 5) > CLIENTS / 10


main(scenario, 100)
