"""Five nodes are past their --max-memory, so the twenty shards of a salvage go one at a time. One node takes a second over each flush.
The command may wait for it a little, but not in every turn, which took 30 s.

In the control no disk is slow.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(shards=20)
    rig.load(2000, 1000)
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.must("resume")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes, flags=["--max-memory", 1])
    rig.await_listening(*rig.nodes)
    assert until(lambda: "for shards 0-19," in rig.pawl("salvage", "--dry-run")[1], 60), "the shards did not halt"
    if not CONTROL:
        rig.spoil_flushes(4, "delay_enter=1s")

    began = time.monotonic()
    rig.must("salvage", "--yes")
    seconds = time.monotonic() - began
    say(f"the salvage took {seconds:.1f} s")
    assert rig.await_ready(*rig.nodes, seconds=60), "a node did not catch up"
    return seconds > 18


main(scenario)
