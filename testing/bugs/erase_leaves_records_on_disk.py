"""After `pawl erase` has succeeded, the erased register's sealed bytes are still on the disks.

In the control the disk is then rebuilt.
"""

import time

from rig import CONTROL, main, say, until


def segments(rig):
    return {it: it.read_bytes().rstrip(b"\0") for it in rig.state(0).glob("*.seg")}


def scenario(rig):
    rig.form()
    rig.kill(4)  # So each write is flushed by node 0 before it is acknowledged.
    rig.put(0, "other", 1, "value")
    before = segments(rig)
    rig.put(0, "m:42:key", 1, "x" * 4000)
    frame = max((now[len(before.get(path, b"")) :] for path, now in segments(rig).items()), key=len)
    assert len(frame) > 4000, len(frame)
    rig.start(4)
    assert rig.await_ready(*rig.nodes, seconds=30)
    rig.must("erase", "m:42:", "--yes")
    assert until(lambda: rig.ask(0, "GET", "m:42:key") is None, 20)
    time.sleep(2)
    rig.kill(0)
    if CONTROL:
        rig.restore(None, 0)
        rig.start(0)
        assert rig.await_ready(0, seconds=30)
    is_kept = any(frame[-3000:-1000] in it for it in segments(rig).values())
    say("the sealed value is on node 0's disk:", is_kept)
    return is_kept


main(scenario)
