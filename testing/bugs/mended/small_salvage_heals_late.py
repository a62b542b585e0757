"""Nine default nodes that are 20 ms apart must write to all 512 shards within 10 s of a salvage of 5,000 small registers.

In the control there is no delay.
"""

import binascii
import time
from contextlib import suppress

from rig import CONTROL, main, say, until

SHARDS, REGISTERS = 512, 5000


def scenario(rig):
    nodes = range(9)
    relays = rig.relay(nodes, nodes)
    rig.form("abcabcabc", shards=SHARDS)
    rig.load(REGISTERS, 20)
    assert until(lambda: all(rig.ready(node, "/readyz/disk") for node in nodes), 30)
    relays.round_trip = 0 if CONTROL else 0.02
    rig.power_cut()

    keys = (f"key{index}" for index in range(REGISTERS))
    waiting = list({binascii.crc_hqx(key.encode(), 0) % 16384 * SHARDS // 16384: key for key in keys}.values())
    assert len(waiting) == SHARDS
    began, salvage = time.monotonic(), rig.begin("salvage", "--yes")
    while waiting and time.monotonic() < began + 40:
        time.sleep(0.2)
        with suppress(OSError):
            replies = rig.client(8).many([("PAWL.SET", key, 2, "new") for key in waiting])
            waiting = [key for key, reply in zip(waiting, replies, strict=True) if reply != "OK"]
    took = time.monotonic() - began
    say(f"after {took:.1f} s, {len(waiting)} shards refuse writes")
    assert salvage.wait(60) == 0, rig.log("salvage")
    return took > 10


main(scenario)
