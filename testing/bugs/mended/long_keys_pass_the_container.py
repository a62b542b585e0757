"""Deletes of many long keys, from a few hundred connections, take a node far past the size of its container.

No fault is needed, and none of the keys has a value. The control sends the same commands on four connections.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from memoryrig import container_mib, resident_mib, restart_with_quota
from rig import CONTROL, Error, main, option, say

QUOTA_MIB, SECONDS = option("quota", 200), option("seconds", 8)
CLIENTS, KEY_BYTES = option("clients", 4 if CONTROL else 400), option("key", 230)
HASHES = QUOTA_MIB * 48


def press(number, client, end):
    command = ("DEL", *(f"{number}:{it}:".ljust(KEY_BYTES, "k") for it in range(1024)))
    replies = Counter()
    while time.monotonic() < end and not replies["BROKEN"]:
        try:
            each = client.many([command] * option("depth", 1))
            replies.update(it.split()[0] if isinstance(it, Error) else "OK" for it in each)
        except OSError:
            replies["BROKEN"] += 1
    return replies


def scenario(rig):
    rig.form(shards=20)
    restart_with_quota(rig, QUOTA_MIB)
    writer = rig.client(0, timeout=30)
    for first in range(0, HASHES, 16):
        assert writer.many([("HSET", it, "f", "x" * 16_000) for it in range(first, first + 16)]) == [1] * 16
    say(f"with their data the nodes take {resident_mib(rig)} MiB")
    crowd = [rig.client(0, timeout=30) for _ in range(CLIENTS)]
    end = time.monotonic() + SECONDS
    with ThreadPoolExecutor(CLIENTS) as pool:
        replies = sum(pool.map(press, range(CLIENTS), crowd, [end] * CLIENTS), Counter())
    say("the replies:", dict(replies))
    assert CONTROL or replies["TRYAGAIN"], "that was no overload"
    peaks = resident_mib(rig, "VmHWM")
    say(f"their peaks were {peaks} MiB, and their containers have {container_mib(QUOTA_MIB)}")
    return max(peaks) > container_mib(QUOTA_MIB)


main(scenario, 110)
