"""After a burst, stores that were sent again kept narrow links full, under a load that needs a quarter of them.

The control has no burst.
"""

import random
import sys
import threading
import time

from rig import CONTROL, Client, Rig, main, say, until

MEGABITS, RATE, WRITERS, VALUE = 30, 180, 270, "x" * 4096
HEALING, LOOK = 10, 2


def write() -> tuple[str, str, str]:
    return "SET", f"key{random.randrange(5000)}", VALUE


def write_steadily(client: Client, replies: list[str]) -> None:
    time.sleep(random.random() * WRITERS / RATE)
    while True:
        due = time.monotonic() + WRITERS / RATE
        replies.append(client(*write()))
        time.sleep(max(0, due - time.monotonic()))


def scenario(rig: Rig) -> bool:
    sys.setswitchinterval(0.1)
    rig.form(shards=50)
    clients = [rig.client(number % 5, timeout=30) for number in range(WRITERS + 20)]
    for node in rig.nodes:
        rig.narrow(node, MEGABITS, outward=True)
    replies: list[str] = []
    for client in clients[:WRITERS]:
        threading.Thread(target=write_steadily, args=(client, replies), daemon=True).start()

    def is_well() -> bool:
        replies.clear()
        time.sleep(LOOK)
        seen = list(replies)
        say(seen.count("OK"), "of", len(seen), "writes succeeded")
        return seen.count("OK") > 0.97 * max(len(seen), RATE)

    assert until(is_well, 20), "the steady load alone is too much for this machine"
    if not CONTROL:
        bursts = [threading.Thread(target=it.many, args=([write() for _ in range(128)],)) for it in clients[WRITERS:]]
        for thread in bursts:
            thread.start()
        for thread in bursts:
            thread.join()
    say("the burst is over")
    return not until(is_well, HEALING)


main(scenario)
