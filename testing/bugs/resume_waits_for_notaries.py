"""After a planned stop, no shard reads or writes until two notaries have copied all of it, though all five disks match.

Nine nodes in three racks hold 500,000 registers, and each has a link of 10 Mbit/s. A notary of the full-size cluster had about
a hundred times as much to fetch, so that stands for 1 Gbit/s there. The control has the same data and links, but is planned
with `--notaries 0`.
"""

import time

from loadrig import Idleness
from rig import CONTROL, main, option, say, until

PROMISED = 10


def scenario(rig):
    rig.form("aaabbbccc", shards=27, flags=["--notaries", 0 if CONTROL else 3])
    rig.load(option("registers", 500_000), 64, prefix="merchant:key-version:")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    assert until(lambda: all(rig.log(f"node-{it}").count("read the disk") == 2 for it in rig.nodes), 60)
    for node in rig.nodes:
        rig.narrow(node, option("megabits", 10.0))
    time.sleep(2)
    def received():
        return sum(map(rig.bytes_into, rig.nodes)) / len(rig.nodes) / 1e6
    megabytes, idleness, began = received(), Idleness(), time.monotonic()
    resume, first_read = rig.begin("resume"), None
    while resume.poll() is None:
        if not first_read and str(rig.ask(0, "GET", "merchant:key-version:0")).startswith("1:0:"):
            first_read = time.monotonic() - began
        time.sleep(0.2)
    took = time.monotonic() - began
    assert resume.returncode == 0, rig.log("resume")
    say(f"pawl resume took {took:.1f} s, and one register was first read after {first_read or took:.1f} s")
    say(f"a node received {received() - megabytes:.1f} MB, and {idleness}")
    return took > PROMISED


main(scenario)
