"""A shard takes over 10 s to write again, because the replicas that it waits for have slow disks.

Three replicas of five restart with empty disks, and must each copy 40 MB. A flush of those disks takes a second.
In the control the disks are not slowed.
"""

import time

from rig import CONTROL, main, say, until

SLOW = [2, 3, 4]


def scenario(rig):
    rig.form()
    rig.load(10_000, 4000)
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
    has_healed = until(lambda: rig.ask(0, "PAWL.SET", "new", 1, "value") == "OK", 10)
    say("it writes" if has_healed else "it still takes no write", f"after {time.monotonic() - began:.1f} s")
    assert rig.ask(0, "GET", "key0", seconds=5).startswith("1:0:"), "the survivors do not read"
    return not has_healed


main(scenario)
