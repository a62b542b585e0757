"""A salvage on old disks was followed by a planned stop and resume, and by a power cut and a salvage.
Then the right disks were found. One disk of the mistake outranked four of them, though nothing was
written or reset after it.

In the control there is no planned stop, so no epoch lies between the two salvages.
"""

import json
import time

from rig import CONTROL, main, say


def salvage(rig, *if_asked):
    rig.start(*rig.nodes)
    time.sleep(1.5)
    if rig.tell("salvage", "--yes", "--accept-loss"):
        rig.must("salvage", "--yes", "--accept-loss", *if_asked)
    assert rig.await_ready(*rig.nodes)


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.snapshot("wrong", *rig.nodes)
    rig.start(*rig.nodes)
    rig.must("resume")
    rig.put(0, "key", 2, "current")
    time.sleep(0.5)
    rig.kill(*rig.nodes)
    rig.snapshot("right", *rig.nodes)
    rig.restore("wrong", *rig.nodes)
    salvage(rig)
    say("a salvage on the wrong disks")
    mistake = json.loads((rig.dir / "operator/ledgers.json").read_text())["shards"][0]["ballot"]

    if not CONTROL:
        rig.must("stop")
        rig.kill(*rig.nodes)
        rig.snapshot("stopped", *rig.nodes)
        rig.start(*rig.nodes)
        rig.must("resume")
        rig.kill(*rig.nodes)
        rig.restore("stopped", *rig.nodes)
    rig.kill(*rig.nodes)
    salvage(rig)
    say("a power cut, and a salvage")

    rig.kill(*rig.nodes)
    rig.restore("right", 0, 1, 2, 3)
    salvage(rig, "--redo", f"--since={mistake}")
    found = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("a salvage with four right disks; PAWL.GET key ->", found)
    return found != [2, "current"]


main(scenario)
