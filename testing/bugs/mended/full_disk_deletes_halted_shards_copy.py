"""A node that filled a volume of another's, while it recovered one shard, deleted that node's copy of a halted one.

It must keep those files until the halt has ended, and must then make room and serve. In the control the volume has room.
"""

import json
import shutil
import time

from rig import CONTROL, main, say, sh, until


def scenario(rig):
    placement = [{"replicas": replicas, "notaries": []} for replicas in ([0, 1, 2, 3, 4], [3, 4, 5, 6, 7])]
    (rig.root / "placement").write_text(json.dumps(placement))
    rig.form(racks="abcdefgh", shards=2, flags=["--placement", rig.root / "placement"])
    rig.load(12_000, 4096)
    rig.kill(0, 4, 5, 6, 7)
    sh("mount", "-t", "tmpfs", "-o", f"size={200 if CONTROL else 42}m,mode=700", "tmpfs", rig.state(0))
    rig.mounts.append(rig.state(0))
    theirs = [rig.state(0) / it.name for it in rig.state(5).glob("*.seg")]
    for copy in theirs:
        shutil.copy(rig.state(5) / copy.name, copy)
    rig.start(0, 4, 5, 6, 7)
    assert until(lambda: rig.ready(0) or "No space left" in rig.log("node-0"), 60), rig.log("node-0")
    time.sleep(4)
    if not all(copy.exists() for copy in theirs):
        say("node 5's segments are gone, while its shard is halted")
        return True
    assert CONTROL or not rig.ready(0), "the volume was not too small"
    rig.must("salvage", "--yes", "--shard", 1)
    is_ready = rig.await_ready(0, seconds=30)
    say("after the salvage, node 0", "serves" if is_ready else "does not serve")
    return not is_ready


main(scenario)
