"""A versioned delete that won a redo had no user or time in PAWL.INFO. The control's salvage is right, and needs no redo."""

import time

from rig import CONTROL, main, say


def info(rig, key):
    reply = rig.ask(0, "PAWL.INFO", key, seconds=10)
    return dict(zip(reply[::2], reply[1::2], strict=False))


def scenario(rig):
    rig.form()
    for key in ("deleted", "written"):
        rig.put(0, key, 1, "old")
    time.sleep(0.5)
    rig.snapshot("old", *rig.nodes)
    assert rig.ask(0, "PAWL.DEL", "deleted", 2) == "OK"
    rig.put(0, "written", 2, "new")
    before = {key: info(rig, key) for key in ("deleted", "written")}
    time.sleep(0.5)
    rig.snapshot("true", *rig.nodes)
    if CONTROL:
        rig.power_cut()
        rig.must("salvage", "--yes")
    else:
        rig.power_cut("old", *rig.nodes)
        rig.must("salvage", "--yes", "--accept-loss")
        assert rig.await_ready(*rig.nodes)
        rig.power_cut("true", 0, 1)
        rig.must("salvage", "--redo", "--yes")
    after = {key: info(rig, key) for key in before}
    for key in before:
        say(f"{key}: before {before[key]}, after {after[key]}")
    return after != before


main(scenario, 140)
