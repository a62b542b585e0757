"""After a restore of snapshots in which `readmit` came before `salvage`, one returning node halted every shard.

`resume` refuses such snapshots, and its error says to run `readmit`. The salvage then began no generation, so the
returning node's later one ended every life. In the control the operator goes straight to `salvage`.
"""

import shutil

from rig import CONTROL, main, say, until


def scenario(rig, one_is_late=False):
    rig.form(racks="abcdefg", shards=4)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.must("resume")
    assert until(lambda: (rig.state(6) / "manifest.json").read_text() == (rig.dir / "manifest.json").read_text(), 30)

    rig.kill(*rig.nodes)
    rig.restore("backup", *rig.nodes[:6])
    rig.dir = backup
    rig.start(*rig.nodes[:5])
    if one_is_late and not CONTROL:
        rig.await_listening(*rig.nodes[:5])
        rig.tell("salvage", "--yes", "--accept-old-folder")
    rig.start(5)
    rig.await_listening(*rig.nodes[:6])
    if not one_is_late and not CONTROL:
        rig.tell("resume")
        rig.tell("readmit", "--yes")
    assert until(lambda: rig.tell("salvage", "--yes", "--accept-old-folder") == 0 == rig.pawl("status")[0], 30)
    rig.put(0, "key", 2, "current")

    rig.start(6)
    is_ready = rig.await_ready(*rig.nodes, seconds=30)
    say(seen := [rig.ask(node, "PAWL.GET", "key", seconds=10) for node in (0, 3)])
    return not is_ready or seen != [[2, "current"]] * 2


if __name__ == "__main__":
    main(scenario)
