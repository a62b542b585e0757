"""A disk that takes 1.1 s over a flush must not count as hung whenever its log begins a segment.

In the control the disk is not slowed.
"""

import itertools

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    # It is in memory, so a flush takes no longer than it is made to.
    rig.give_small_disk(4, megabytes=64)
    if not CONTROL:
        rig.spoil_flushes(4, "delay_enter=1100ms")

    def segments():
        return {it.name for it in rig.state(4).glob("*.seg") if "checkpoint" not in it.name}

    seen, rounds = segments(), itertools.count()
    # The first flush of each new segment has ended by the time that the next one is begun.
    wanted = len(seen) + 3

    def write_more():
        rig.load(100, 4000, prefix=f"{next(rounds)}:")
        seen.update(segments())
        return len(seen) >= wanted

    assert until(write_more, 60, 0.5), "the log began too few segments"
    hangs = rig.log("node-4").count("the disk had hung")
    say(f"the disk counted as hung {hangs} times")
    return hangs > 0


main(scenario)
