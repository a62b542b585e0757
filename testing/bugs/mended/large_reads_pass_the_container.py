"""Deep pipelines of reads of large hashes, from many connections, take a node far past the size of its container.

The replies are short. For a while the node's peers stall too, so that no read can end. In the control the
pipelines are short, and nothing stalls.
"""

import time
from collections import Counter

from memoryrig import container_mib, resident_mib, restart_with_quota
from rig import CONTROL, Error, main, say

HASHES, CLIENTS, DEPTH = 4096, 500, 1 if CONTROL else 256
QUOTA_MIB = 96
CONTAINER_MIB = container_mib(QUOTA_MIB)


def scenario(rig):
    rig.form(shards=20)
    restart_with_quota(rig, QUOTA_MIB)
    writer = rig.client(0, timeout=30)
    for first in range(0, HASHES, 16):
        assert writer.many([("HSET", it, "f", "x" * 16_000) for it in range(first, first + 16)]) == [1] * 16
    crowd = [rig.client(0, timeout=100) for _ in range(CLIENTS)]

    def send():
        for number, client in enumerate(crowd):
            client.sock.sendall(b"".join(client.pack("HLEN", (37 * number + it) % HASHES) for it in range(DEPTH)))

    def replies():
        each = (client.reply() for client in crowd for _ in range(DEPTH))
        return Counter(it.split()[0] if isinstance(it, Error) else it for it in each)

    send()
    say("the replies:", calm := replies())
    assert calm[1] >= CLIENTS and not calm["BROKEN"], "the node did not serve the reads"
    if not CONTROL:
        rig.pause(1, 2, 3, 4)
        send()
        time.sleep(1)
        rig.wake(1, 2, 3, 4)
        say("and with a stall:", replies())
    peaks = resident_mib(rig, "VmHWM")
    say(f"the nodes' peaks were {peaks} MiB, and their containers have {CONTAINER_MIB}")
    return max(peaks) > CONTAINER_MIB


main(scenario)
