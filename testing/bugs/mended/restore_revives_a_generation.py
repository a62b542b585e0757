"""After a restore of a cluster with majorities, a node that returned from a later generation halted the shards.

In the control the lost history began none.
"""

import shutil

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(racks="abcdefg", shards=4)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    if not CONTROL:
        rig.must("stop")
        rig.kill(*rig.nodes)
        rig.start(*rig.nodes)
        rig.must("resume")
    rig.put(0, "key", 5, "lost")
    assert until(lambda: (rig.state(6) / "manifest.json").read_text() == (rig.dir / "manifest.json").read_text(), 10)

    rig.kill(*rig.nodes)
    rig.restore("backup", *rig.nodes[:6])
    rig.dir = backup
    rig.start(*rig.nodes[:6])
    rig.await_listening(*rig.nodes[:6])
    assert until(lambda: rig.tell("salvage", "--yes", "--accept-old-folder") == 0 == rig.pawl("status")[0], 30)
    rig.put(0, "key", 2, "current")

    rig.start(6)
    is_ready = rig.await_ready(*rig.nodes)
    say(seen := [rig.ask(node, "PAWL.GET", "key", seconds=2) for node in rig.nodes])
    return not is_ready or seen != [[2, "current"]] * 7


main(scenario)
