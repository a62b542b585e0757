"""A node with an empty disk did not recover over a link that could carry all its data in 20 s.

It is given four times as long as the link needs, and ten seconds more. The control has no limit on the link.
"""

from rig import CONTROL, main, say

SHARDS, REGISTERS, VALUE_BYTES, MEGABITS = 20, 6000, 4096, 10


def scenario(rig):
    rig.form(shards=SHARDS)
    rig.load(REGISTERS, VALUE_BYTES)
    megabytes = REGISTERS * VALUE_BYTES / 1e6
    needed = megabytes * 8 / MEGABITS
    say(f"{megabytes:.0f} MB on each node, which {MEGABITS} Mbit/s carries in {needed:.1f} s")
    rig.kill(4)
    rig.restore(None, 4)
    if not CONTROL:
        rig.narrow(4, MEGABITS)
    before = rig.bytes_into(4)
    rig.start(4)
    is_ready = rig.await_ready(4, seconds=4 * needed + 10)
    say(f"ready: {is_ready}, with {(rig.bytes_into(4) - before) / 1e6:.0f} MB received")
    return not is_ready


main(scenario)
