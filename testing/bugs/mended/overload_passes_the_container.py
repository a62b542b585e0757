"""The largest values, hashes and commands come far faster than the nodes can serve them, and take them past their containers.

The data is near the quota. One node stalls again and again, and another is killed and recovers under the load.
Afterwards the cluster must come to rest by itself. In the control there are few clients, and no fault.
"""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from memoryrig import container_mib, resident_mib, restart_with_quota
from rig import CONTROL, Client, Error, main, option, say, until

QUOTA_MIB, SECONDS = option("quota", 200), option("seconds", 24)
# Each of the three kinds takes about 0.3 of the quota.
HASHES, STRINGS = QUOTA_MIB * 18, QUOTA_MIB * 70
CLIENTS_OF_A_KIND = option("clients", 1 if CONTROL else 100)
FIELD, VALUE = b"x" * 16_000, b"x" * 4096
versions = iter(range(2, 1 << 60))


def some(count, among):
    first = random.randrange(among)
    return [(first + it) % among for it in range(count)]


PIPELINES = {
    "HSET": lambda: [("HSET", f"h{it}", "f", FIELD) for it in some(32, HASHES)],
    "short HSET": lambda: [("HSET", f"h{it}", "g", "y") for it in some(256, HASHES)],
    "SET": lambda: [("SET", f"s{it}", VALUE) for it in some(128, STRINGS)],
    "PAWL.SET": lambda: [("PAWL.SET", f"v{it}", next(versions), VALUE) for it in some(128, STRINGS)],
    "HGETALL": lambda: [("HGETALL", f"h{it}") for it in some(64, HASHES)],
    "EXISTS": lambda: [("EXISTS", *(f"h{it}" for it in some(1024, HASHES)))],
}


def fill(rig):
    left = [("HSET", f"h{it}", "f", FIELD) for it in range(HASHES)]
    left += [it for key in range(STRINGS) for it in (("SET", f"s{key}", VALUE), ("PAWL.SET", f"v{key}", 1, VALUE))]
    client = rig.client(0, timeout=30)
    while left:
        batch, left = left[:128], left[128:]
        replies = client.many(batch)
        assert not any(str(it).startswith(("OOM", "BROKEN")) for it in replies), replies
        left += [it for it, reply in zip(batch, replies, strict=True) if isinstance(reply, Error)]


def press(client, kind, end):
    replies = Counter()
    while time.monotonic() < end and not replies["BROKEN"]:
        try:
            replies.update(it.split()[0] if isinstance(it, Error) else "OK" for it in client.many(PIPELINES[kind]()))
        except OSError:
            replies["BROKEN"] += 1
    client.close()
    return replies


def make_faults(rig, end):
    time.sleep(SECONDS / 6)
    rig.kill(4)
    time.sleep(SECONDS / 6)
    rig.start(4, flags=["--max-memory", QUOTA_MIB])
    while time.monotonic() < end:
        rig.pause(3)
        time.sleep(2.3)
        rig.wake(3)
        time.sleep(1.5)


def is_at_rest(rig, node):
    return rig.ready(node) and not rig.metrics(node).get("pawl_memory_unsettled_bytes")


def scenario(rig):
    rig.form(shards=20)
    restart_with_quota(rig, QUOTA_MIB)
    rig.must("user", "add", "leaked", "--role", "writer")
    fill(rig)
    say(f"with their data the nodes take {resident_mib(rig)} MiB")
    kinds = [it for it in PIPELINES if option("only", it) == it] * CLIENTS_OF_A_KIND
    clients: list[Client] = [rig.client(random.randrange(4), timeout=30) for _ in kinds]
    end = time.monotonic() + SECONDS
    with ThreadPoolExecutor(len(kinds)) as pool:
        each = pool.map(press, clients, kinds, [end] * len(kinds))
        if not CONTROL:
            make_faults(rig, end)
        say("the replies:", dict(replies := sum(each, Counter())))
    assert replies["OK"] and (CONTROL or replies["TRYAGAIN"]), "that was no overload"

    ended = time.monotonic()
    has_healed = until(lambda: all(is_at_rest(rig, it) for it in rig.nodes), 40) and rig.tell("user", "remove", "leaked") == 0
    peaks = resident_mib(rig, "VmHWM")
    say(f"it has {'healed' if has_healed else 'not healed'} after {time.monotonic() - ended:.1f} s")
    time.sleep(max(0, ended + 10 - time.monotonic()))
    say(f"ten seconds after the load the nodes take {resident_mib(rig)} MiB")
    say(f"the nodes' peaks were {peaks} MiB, and their containers have {container_mib(QUOTA_MIB)}")
    return not has_healed or max(peaks) > container_mib(QUOTA_MIB)


main(scenario)
