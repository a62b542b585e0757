"""While two disks are slow, a node refuses most of a light load of writes, which one flush could carry together.

Each flush of two of the five nodes takes 250 ms. With --control none is slow.
"""

import random
import threading
import time
from collections import Counter

from rig import CONTROL, Error, main, option, say

CLIENTS, SECONDS = option("clients", 300), 15


def scenario(rig):
    rig.form()
    clients = [rig.client(0, timeout=6) for _ in range(CLIENTS)]
    for node in [] if CONTROL else (3, 4):
        rig.spoil_flushes(node, f"delay_enter={option('flush-ms', 250)}ms")
    began, replies = time.monotonic(), []

    def write(number):
        phase = random.random()
        for second in range(SECONDS):
            time.sleep(max(0, began + second + phase - time.monotonic()))
            reply = clients[number]("PAWL.SET", f"key{number}", 1 + second, "value")
            if second >= 5:
                replies.append(reply)

    threads = [threading.Thread(target=write, args=[it], daemon=True) for it in range(CLIENTS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    say(f"{CLIENTS} writes a second, from the fifth second on:", dict(Counter(it[:34] for it in replies)))
    return sum(isinstance(it, Error) for it in replies) > len(replies) / 20


main(scenario, 90)
