"""A node that has missed deletes and new keys must catch up, and pass its quota only by its margin and one shard.

Node 4 is cut off while every key is deleted, forgotten and replaced. In the control it is not cut off.
"""

import time

from rig import CONTROL, Error, main, option, say, until

COUNT, QUOTA_MIB, SHARDS = 100_000, 60, option("shards", 12)
# The margin of docs/deployment.md, a shard that is somewhat above the mean, and the pages that are on their way.
MOST_MIB = QUOTA_MIB * 17 / 16 + 4 + QUOTA_MIB / SHARDS + 2


def scenario(rig):
    rig.form(shards=SHARDS)
    rig.kill(4)
    rig.start(4, flags=["--max-memory", QUOTA_MIB])
    assert rig.await_ready(4, seconds=30)

    def for_each_key(generation, command, *value):
        client = rig.client(0, timeout=30)
        for first in range(0, COUNT, 500):
            left = [(command, f"{generation}:{it:0470}", *value) for it in range(first, first + 500)]
            while left := [it for it, reply in zip(left, client.many(left), strict=True) if isinstance(reply, Error)]:
                time.sleep(0.1)

    def hold(count, nodes):
        return all(rig.metrics(it).get("pawl_registers") == count for it in nodes)

    for_each_key(1, "SET", "done")
    assert until(lambda: hold(COUNT, rig.nodes), 30)
    if not CONTROL:
        rig.cut([4], range(4))
    for_each_key(1, "DEL")
    assert until(lambda: hold(0, range(4)), 130, 0.5), "the keys were not forgotten"
    for_each_key(2, "SET", "again")
    rig.mend()
    used = []

    def has_caught_up():
        ours, theirs = (rig.metrics(it).get("pawl_memory_used_bytes", 0) for it in (4, 0))
        used.append(ours / (1 << 20))
        return ours == theirs and hold(COUNT, [0, 4])

    is_freed = until(has_caught_up, 60, 0.005)
    say(f"node 4 holds {used[-1]:.1f} MiB, and held up to {max(used):.1f} of the {MOST_MIB:.1f} allowed")
    return not is_freed or max(used) > MOST_MIB


main(scenario, seconds=400)
