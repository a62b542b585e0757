"""A salvage of disks that agree opens its shards one at a time, once a shard holds over 32 MiB. No node is near its quota.

Five nodes, 80 ms apart, have 20 shards and no notaries, so nothing at all is copied. The control has as many registers and the
same distance, but values of 64 bytes in place of 4,096. `--racks=aaabbbccc --ms=50` adds notaries, which each turn must fill.
"""

import re
import time
from datetime import datetime

from loadrig import Idleness
from rig import CONTROL, main, option, say, until

SHARDS, PER_SHARD, PROMISED = 20, 8400, 10


def opening_times(rig, since):
    opened = {}
    for node in rig.nodes:
        for stamp, shards in re.findall(r"(\S+) .*(?:witness to spare|halts these shards) shards=\[([\d, ]+)\]", rig.log(f"node-{node}")):
            if (at := datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp() - since) > 0:
                for shard in shards.split(","):
                    opened[int(shard)] = min(at, opened.get(int(shard), at))
    return sorted(round(it, 1) for it in opened.values())


def scenario(rig):
    rig.form(option("racks", "abcde"), shards=SHARDS)
    rig.load(SHARDS * PER_SHARD, 64 if CONTROL else 4096)
    def each(name):
        return [rig.metrics(node).get(name, 0) for node in rig.nodes]
    assert until(lambda: sum(each("pawl_registers")) == 5 * SHARDS * PER_SHARD, 30), "a replica stayed behind"
    time.sleep(3)
    rig.kill(*rig.nodes)
    rig.relay(rig.nodes, rig.nodes).round_trip = option("ms", 80) / 1000
    rig.start(*rig.nodes, flags=["--max-memory", 8000])
    rig.await_listening(*rig.nodes)
    assert until(lambda: "and the copies agree" in rig.pawl("salvage", "--dry-run")[1], 60), rig.pawl("salvage", "--dry-run")
    time.sleep(2)
    def resident():
        return max(each("process_resident_memory_bytes")) / 2**20
    def received():
        return sum(map(rig.bytes_into, rig.nodes)) / len(rig.nodes) / 1e6
    memory, megabytes, idleness, began = resident(), received(), Idleness(), time.time()
    report = rig.must("salvage", "--yes", seconds=140)
    took = time.time() - began
    say(f"pawl salvage --yes took {took:.1f} s, and {idleness}")
    say(*(it.strip() for it in report.splitlines() if "registers" in it or "Salvaged" in it))
    say(f"a node received {received() - megabytes:.1f} MB; the largest went from {memory:.0f} to {resident():.0f} MiB of 8000")
    say("the shards opened after", *opening_times(rig, began))
    return took > PROMISED


main(scenario, seconds=195)
