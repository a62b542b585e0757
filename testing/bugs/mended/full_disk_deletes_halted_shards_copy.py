"""A node that filled a volume of another's, while it recovered one shard, deleted that node's copy of a halted one.

It must keep those files until the halt has ended, and must then make room and store its own shard. Until then it may
serve from memory, but must not pass for having that shard on its disk. In the control the volume has room.
"""

import json
import shutil
import time

from rig import CONTROL, main, say, sh, until


def is_stored(rig):
    return rig.ready(0, "/readyz/disk")


def is_reported(rig):
    status = rig.status()
    alarms = [(it["alarm"], it.get("node")) for it in status["alarms"]]
    return ("disk-failing", 0) in alarms and 0 in status["shards"][0].get("disks_behind", [])


def scenario(rig):
    placement = [{"replicas": replicas, "notaries": []} for replicas in ([0, 1, 2, 3, 4], [3, 4, 5, 6, 7])]
    (rig.root / "placement").write_text(json.dumps(placement))
    # By default, five of eight voters that restart together would need `pawl readmit`.
    rig.form(racks="abcdefgh", shards=2, flags=["--trust-single-copies", "--placement", rig.root / "placement"])
    rig.load(12_000, 4096)
    rig.kill(0, 4, 5, 6, 7)
    sh("mount", "-t", "tmpfs", "-o", f"size={200 if CONTROL else 42}m,mode=700", "tmpfs", rig.state(0))
    rig.mounts.append(rig.state(0))
    theirs = [rig.state(0) / it.name for it in rig.state(5).glob("*.seg")]
    for copy in theirs:
        shutil.copy(rig.state(5) / copy.name, copy)
    rig.start(0, 4, 5, 6, 7)
    assert until(lambda: is_stored(rig) or "cannot write a checkpoint" in rig.log("node-0"), 60), rig.log("node-0")
    time.sleep(4)
    if not all(copy.exists() for copy in theirs):
        say("node 5's segments are gone, while its shard is halted")
        return True
    assert is_stored(rig) == CONTROL, "the volume was not too small, or in the control it was"
    assert CONTROL or until(lambda: is_reported(rig), 30), rig.status()
    assert rig.status()["shards"][1]["state"] == "halted", rig.status()
    rig.must("salvage", "--yes", "--shard", 1)
    has_healed = until(lambda: is_stored(rig), 30)
    say("after the salvage, node 0", "serves, with its shard on its disk" if has_healed else "has not stored its shard")
    assert CONTROL or not has_healed or not all(copy.exists() for copy in theirs), "no room had to be made"
    return not has_healed


main(scenario)
