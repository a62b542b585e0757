"""A node must stay near its quota however many shards it has, though the others have room.

The control has 4 shards, and not 512.
"""

from rig import CONTROL, main, say

QUOTA_MIB = 10


def scenario(rig):
    rig.form(shards=4 if CONTROL else 512)
    rig.kill(0)
    rig.start(0, flags=["--max-memory", QUOTA_MIB])
    assert rig.await_ready(0, seconds=30)
    rig.load(10_000, 4000)
    held = rig.metrics(0)["pawl_memory_used_bytes"] / (1 << 20)
    say(f"node 0 holds {held:.1f} MiB")
    return held > QUOTA_MIB + 8


main(scenario)
