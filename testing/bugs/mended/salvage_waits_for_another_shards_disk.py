"""A disk that hangs while it is read kept `salvage` waiting, even for a shard that has nothing on it.

After a power cut node 3 stays off, and node 4's disk hangs. Both hold only shard 0. Shard 1 has five true disks.
In the control node 4 is off too.
"""

import json

from rig import CONTROL, main, say, until


def scenario(rig):
    placement = [{"replicas": replicas, "notaries": []} for replicas in ([0, 1, 2, 3, 4], [0, 1, 2, 5, 6])]
    (rig.root / "placement").write_text(json.dumps(placement))
    rig.form(racks="abcdefg", shards=2, flags=["--placement", rig.root / "placement"])
    rig.load(20, 10)
    rig.kill(*rig.nodes)
    rig.start(0, 1, 2, 5, 6)
    if not CONTROL:
        paths = [word for it in rig.state(4).glob("*.seg") for word in ("-P", it)]
        calls = "read,pread64"
        rig.start(4, under=["strace", "-f", *paths, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=800s"])
    rig.await_listening(*rig.running)
    salvage = rig.begin("salvage", "--yes", "--shard", 1)
    until(lambda: salvage.poll() is not None, 40)
    say(f"pawl salvage: exit {salvage.poll()}, having said {rig.log('salvage')[-200:]!r}")
    if salvage.poll() != 0:
        return True
    code, said = rig.pawl("resume", "--wait", 1, seconds=40)
    say(f"pawl resume: exit {code}, having said {said[-200:]!r}")
    return not CONTROL and "hangs while it is read: node 4" not in said


main(scenario)
