"""A small disk fills for good with no fault, and its node never serves again, however often it is restarted.

Node 4 has room for 1.6 times the data. A checkpoint begins during the first import, and is still under way when the disk
fills. With --control the disk has room for three times the data.
"""

import time

from rig import CONTROL, main, say

COUNT = 10_000


def scenario(rig):
    rig.form(shards=8)
    rig.give_small_disk(4, 120 if CONTROL else 64)
    rig.load(COUNT, 4000, version=1)
    rig.load(COUNT * 2 // 3, 4000, version=2)
    time.sleep(2)
    rig.kill(4)
    rig.load(COUNT // 4, 4000, version=3)
    rig.start(4)
    began = time.monotonic()
    is_ready = rig.await_ready(4, seconds=40)
    say(f"ready: {is_ready} after {time.monotonic() - began:.1f} s")
    return not is_ready


main(scenario)
