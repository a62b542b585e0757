"""A node that is cut off from its peers fails a salvage, if its disk has a write that all the others lack.

The operator reaches every node. In the control there is no cut.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.snapshot("old", 0, 1, 2)
    rig.kill(4)
    rig.put(0, "key", 2, "current")
    rig.kill(*rig.nodes)
    if not CONTROL:
        rig.cut([3], [0, 1, 2, 4])
    rig.power_cut("old", 0, 1, 2)
    code, text = rig.pawl("salvage", "--yes")
    say(f"pawl salvage --yes: exit {code}:", text)
    assert "cut off from one another" in text if code else until(lambda: rig.ask(0, "GET", "key") == "current", 20)
    return code != 0


main(scenario)
