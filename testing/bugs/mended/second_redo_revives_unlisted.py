"""After a redo that was itself given wrong disks, the redo with the right ones revived a deleted key.

The wrong disks have an older tombstone of the key. In the control they have no record of it.
"""

import time

from rig import CONTROL, main, say


def scenario(rig):
    def ask(*words):
        return rig.ask(0, *words, seconds=20)

    rig.form()
    rig.put(0, "gone:1", 1, "value")
    if not CONTROL:
        assert (ask("SET", "key", "first"), ask("DEL", "key")) == ("OK", 1)
    time.sleep(1)
    rig.snapshot("wrong", *rig.nodes)
    assert ask("SET", "key", "second") == "OK"
    time.sleep(1)
    rig.snapshot("right", *rig.nodes)
    rig.power_cut("wrong", *rig.nodes)
    rig.must("salvage", "--yes")
    assert (ask("SET", "key", "third"), ask("DEL", "key")) == ("OK", 1)
    rig.must("erase", "gone:", "--yes")  # The tombstone is forgotten now, and not in a minute.
    time.sleep(4)
    rig.power_cut("wrong", 0, 1)
    rig.must("salvage", "--yes", "--redo")
    assert ask("GET", "key") is None
    rig.power_cut("right", 0, 1)
    rig.must("salvage", "--yes", "--redo")
    say("GET key ->", found := ask("GET", "key"))
    return not str(found).startswith("LOST")


main(scenario)
