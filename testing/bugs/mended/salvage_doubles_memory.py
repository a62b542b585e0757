"""Five nodes are at their --max-memory, in a cluster that has had a planned stop. After a power cut, `pawl salvage` must not
take a node to nearly twice its memory, as it did when it lifted every shard at once.

In the control there has been no planned stop, so the salvage lifts nothing.
"""

import time
from pathlib import Path

from rig import CONTROL, main, say, until

COUNT, SIZE = 25000, 4000
DATA_MIB = COUNT * SIZE >> 20


def mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(it.split()[1]) >> 10 for it in lines if it.startswith("RssAnon"))


def scenario(rig):
    rig.form(shards=20)
    rig.load(COUNT, SIZE)
    if not CONTROL:
        rig.must("stop")
        rig.kill(*rig.nodes)
        rig.start(*rig.nodes)
        rig.must("resume")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes, flags=["--max-memory", DATA_MIB])
    rig.await_listening(*rig.nodes)
    assert until(lambda: "  shard 19 " in rig.pawl("salvage", "--dry-run")[1], 60), "the shards did not halt"

    most = lambda: max(map(mib, rig.running.values()))
    before = peak = most()
    salvage = rig.begin("salvage", "--yes")
    while salvage.poll() is None:
        peak = max(peak, most())
        time.sleep(0.01)
    assert salvage.returncode == 0, rig.log("salvage")
    say(f"MiB before: {before}, and at the peak: {peak}")
    return peak - before > DATA_MIB * 0.6


main(scenario)
