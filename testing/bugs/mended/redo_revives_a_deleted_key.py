"""A key was deleted after a mistaken salvage, and `--redo` brought it back once the nodes had forgotten the delete.

They must forget it in about a minute. `--redo` must then leave it LOST. The control leaves them no time to forget.
"""

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    assert rig.ask(0, "SET", "deleted", "value", seconds=10) == "OK"
    assert until(lambda: all(rig.metrics(node).get("pawl_registers") == 1 for node in rig.nodes), 30)
    rig.snapshot("wrong", *rig.nodes)
    assert rig.ask(0, "SET", "lost", "value", seconds=10) == "OK"
    rig.snapshot("right", 3, 4)
    rig.power_cut("wrong", *rig.nodes)
    rig.must("salvage", "--yes")
    assert rig.ask(0, "DEL", "deleted", seconds=10) == 1
    if not until(lambda: CONTROL or all(rig.metrics(node).get("pawl_registers") == 0 for node in rig.nodes), 100, 1):
        say("the nodes keep the tombstone")
        return True
    assert rig.ask(0, "SET", "flushed", "value", seconds=10) == "OK"
    rig.power_cut("right", 3, 4)
    rig.must("salvage", "--yes", "--redo")
    say("lost and deleted ->", found := [rig.ask(0, "GET", key, seconds=10) for key in ("lost", "deleted")])
    return not all(str(it).startswith("LOST") for it in found) or rig.import_history(1, "deleted") != [None]


main(scenario)
