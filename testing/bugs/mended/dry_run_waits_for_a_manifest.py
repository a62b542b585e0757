"""`salvage --dry-run` waited ten minutes for nodes that had lost their manifests, which it does not hand out.

In the control they keep them.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    for version in 1, 2:
        rig.power_cut()
        rig.must("salvage", "--yes")
        rig.put(0, "key", version, "value")
    rig.kill(*rig.nodes)
    for node in [] if CONTROL else rig.nodes:
        (rig.state(node) / "manifest.json").unlink(missing_ok=True)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    report = rig.begin("salvage", "--dry-run")
    has_ended = until(lambda: report.poll() is not None, 45)
    say(rig.log("salvage"))
    return not has_ended or rig.tell("salvage", "--yes") != 0


main(scenario)
