"""Five nodes that an earlier release planned by default must be safe against a second copy once they have been resumed.

Without the record of its options, the operator's folder is as that release left it. In the control nothing is started twice.
"""

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    (rig.dir / "operator/options.json").unlink()
    rig.put(2, "key", 1, "retired")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    say(rig.must("resume"))
    assert rig.await_ready(*rig.nodes)
    rig.cut([0, 1], [2, 3, 4, 100])
    if not CONTROL:
        rig.clone(0, callers=[2, 3, 4])
        if rig.await_clones(0, seconds=5):
            rig.put(2, "key", 2, "current")
    return rig.ask(0, "PAWL.GET", "key") == [1, "retired"] != rig.ask(2, "PAWL.GET", "key", seconds=5)


main(scenario)
