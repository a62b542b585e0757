"""After a burst of commands of 1,024 keys, a node leaves another client's GET unanswered for many seconds, and sheds nothing.

Each of the clients sends one command, once. All the nodes share two cores. In the control each command has one key.
"""

import os
import time
from collections import Counter

from rig import CONTROL, Client, Error, main, say

HASHES, CLIENTS, KEYS = 2048, 900, 1 if CONTROL else 1024


def scenario(rig):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    rig.form(shards=20)
    bystander = rig.client(0, timeout=90)
    for first in range(0, HASHES, 16):
        assert bystander.many([("HSET", it, "f", "x" * 16_000) for it in range(first, first + 16)]) == [1] * 16
    assert bystander("SET", "key", "value") == "OK"
    crowd = [rig.client(0, timeout=90) for _ in range(CLIENTS)]
    commands = [Client.pack("EXISTS", *((37 * number + it) % HASHES for it in range(KEYS))) for number in range(CLIENTS)]
    for client, command in zip(crowd, commands, strict=False):
        client.sock.sendall(command)

    began = time.monotonic()
    say("all is sent; node 0 is", "ready" if rig.ready(0) else "not ready")
    reply = bystander("GET", "key")
    waited = time.monotonic() - began
    say(f"another client's GET got {reply!r} after {waited:.1f} s")
    say("the crowd's replies:", dict(Counter(it if isinstance(it, Error) else "a count" for it in map(Client.reply, crowd))))
    return waited > 4 or reply != "value"


main(scenario, 148)
