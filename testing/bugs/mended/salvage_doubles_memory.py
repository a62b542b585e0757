"""Five nodes are at their --max-memory. After a power cut, no disk is of the last epoch, and one has an old version of every register.
`pawl salvage` must not take a node to nearly twice its memory, as it did when it kept a copy of what it lifted or replaced.

In the control there has been no planned stop, so the salvage lifts and replaces nothing.
"""

import time
from pathlib import Path

from rig import CONTROL, main, option, say, until

COUNT, SIZE = 25000, 4000
DATA_MIB = COUNT * SIZE >> 20


def mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(it.split()[1]) >> 10 for it in lines if it.startswith("RssAnon"))


def stop_and_resume(rig, snapshot, *nodes):
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot(snapshot, *nodes)
    rig.start(*rig.nodes)
    rig.must("resume")


def scenario(rig):
    shards = option("shards", 20)
    rig.form(shards=shards)
    rig.load(COUNT, SIZE)
    if not CONTROL:
        stop_and_resume(rig, "old", 0)
        rig.load(COUNT, SIZE, version=2)
        stop_and_resume(rig, "new", 1, 2, 3, 4)
        rig.kill(*rig.nodes)
        rig.restore("new", 1, 2, 3, 4)
        rig.restore("old", 0)
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes, flags=["--max-memory", DATA_MIB])
    rig.await_listening(*rig.nodes)
    assert until(lambda: f"for shards 0-{shards - 1}," in rig.pawl("salvage", "--dry-run")[1], 60), "the shards did not halt"

    most = lambda: max(map(mib, rig.running.values()))
    before = peak = most()
    salvage = rig.begin("salvage", "--yes", "--accept-loss")
    while salvage.poll() is None:
        peak = max(peak, most())
        time.sleep(0.01)
    assert salvage.returncode == 0, rig.log("salvage")
    say(f"MiB before: {before}, and at the peak: {peak}")
    return peak - before > DATA_MIB * 0.6


main(scenario)
