"""A shard must write again within 10 s, though the replicas that it waits for have slow disks.

Three replicas of five restart with empty disks, and must each copy 40 MB. A flush of those disks takes a second.
In the control the disks are not slowed.
"""

import time

from rig import CONTROL, main, option, say, until

SLOW = [2, 3, 4]


def scenario(rig):
    # A clone-safe shard would wait for `readmit` after three restarts.
    rig.form(shards=option("shards", 64), flags=["--trust-single-copies"])
    rig.load(option("count", 10_000), 4000)
    rig.kill(*SLOW)
    rig.restore(None, *SLOW)
    # Nothing is copied until the disks have been slowed.
    rig.pause(0, 1)
    rig.start(*SLOW)
    rig.await_listening(*SLOW)
    for node in [] if CONTROL else SLOW:
        rig.spoil_flushes(node, "delay_enter=1s")
    rig.wake(0, 1)
    began = time.monotonic()
    waiting = [f"new{index}" for index in range(200)]

    def write_all():
        replies = rig.client(0, timeout=10).many([("PAWL.SET", key, 1, "value") for key in waiting])
        waiting[:] = [key for key, reply in zip(waiting, replies, strict=True) if reply != "OK"]
        return not waiting

    has_healed = until(write_all, 30) and time.monotonic() - began < 10
    say("it writes" if has_healed else "it still takes no write", f"after {time.monotonic() - began:.1f} s")
    assert rig.ask(0, "GET", "key0", seconds=5).startswith("1:0:"), "the survivors do not read"
    return not has_healed


main(scenario)
