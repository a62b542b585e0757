"""A disk with no room for a second copy of its one shard must go on freeing itself, and must lose nothing to a kill meanwhile.

Node 0 has a 16 MB disk and 8 MB of data, which is written over several times. In the end a resume has only that disk.
In the control the disk is large.
"""

import time

from rig import CONTROL, Rig, main, say, until

COUNT, SIZE, VERSIONS = 2000, 4000, 5


def scenario(rig: Rig) -> bool:
    rig.form()
    if not CONTROL:
        rig.give_small_disk(0)
    for version in range(1, VERSIONS + 1):
        rig.load(COUNT, SIZE, version=version)
        time.sleep(version * 0.05)
        rig.kill(0)
        rig.start(0)
        if not rig.await_ready(0, seconds=30):
            say(f"node 0 did not recover after version {version}:", rig.log("node-0")[-1000:])
            return True
    if not until(lambda: not any("disk-failing" in series for series in rig.metrics(0)), 30):
        return True
    rig.kill(4)
    rig.must("stop")
    rig.kill(*rig.nodes)
    assert list(rig.state(0).glob("*.checkpoint.seg")), "node 0 wrote no checkpoint"
    rig.restore(None, 1, 2, 3, 4)
    rig.start(*rig.nodes)
    return rig.tell("resume") != 0 or sum(it["registers"] for it in rig.status()["shards"]) != COUNT


main(scenario)
