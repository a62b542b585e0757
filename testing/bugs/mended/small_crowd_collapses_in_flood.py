"""600 library clients must be served again within 10 s of a flood, though the nodes' links are narrow and drop packets.

Each node sends 8 Mbit/s. The load is 700 requests a second, and 15 times that from second 6 to 14. The control has no flood.
"""

import re

from rig import CONTROL, main, say


def scenario(rig):
    rig.form(shards=16)
    (rig.root / "flood.toml").write_text(f"phases=[{{from_s=10,rate_factor={1 if CONTROL else 15}}},{{from_s=18}}]\n")
    bench = ["bench", "--yes", "--merchants", 2000]
    rig.must(*bench, "--preload", "--duration", 0, "--connections", 20, "--rate", 500)
    for node in rig.nodes:
        rig.narrow(node, 8, outward=True)
    load = ["--instances", 600, "--rate", 700, "--workload", rig.root / "flood.toml", "--warmup", 4, "--duration", 36]
    assert rig.begin(*bench, *load, "--ramp", 8, "--each-second", on=rig.machine(50)).wait() == 0, rig.log("bench")
    served = [int(it) for it in re.findall(r"^\d+ s read +(\d+)", rig.log("bench"), re.M)]
    say("reads served each second: before", served[:6], "in the flood", served[6:14], "after", served[14:])
    return sum(served[24:34]) / 10 < 0.8 * sum(served[:6]) / 6


main(scenario)
