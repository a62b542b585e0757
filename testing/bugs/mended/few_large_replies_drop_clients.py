"""A node with a modest quota closes the connections of a few healthy clients that each await one large MGET.

Six clients send it together, and begin to read a fifth of a second later. In the control the quota is 4 GiB.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from memoryrig import restart_with_quota
from rig import CONTROL, Error, main, option, say

QUOTA_MIB, CLIENTS = option("quota", 4096 if CONTROL else 200), option("clients", 6)
KEYS = [f"key{it}" for it in range(1024)]


def fetch(client):
    client.send("MGET", *KEYS)
    time.sleep(0.2)
    try:
        reply = client.reply()
    except (KeyError, ValueError):
        return "BROKEN"
    errors = [it for it in (reply if isinstance(reply, list) else [reply]) if isinstance(it, Error)]
    return errors[0].split()[0] if errors else "OK"


def scenario(rig):
    rig.form(shards=20)
    restart_with_quota(rig, QUOTA_MIB)
    writer, replies = rig.client(0, timeout=30), Counter()
    for first in range(0, len(KEYS), 16):
        assert writer.many([("SET", it, "x" * 4096) for it in KEYS[first : first + 16]]) == ["OK"] * 16
    for _ in range(10):
        clients = [rig.client(0, timeout=30) for _ in range(CLIENTS)]
        with ThreadPoolExecutor(CLIENTS) as pool:
            replies.update(pool.map(fetch, clients))
        for client in clients:
            client.close()
    say("the replies:", dict(replies))
    return replies["BROKEN"] > 0


main(scenario, 100)
