"""With majorities, a resume that had opened only some shards could not be finished after a power cut.

In the control the first resume is left out.
"""

from rig import CONTROL, main, say


def scenario(rig):
    (rig.root / "placement").write_text(str([[0, 1, 2, 3, 4], [2, 3, 4, 5, 6]]))
    rig.form(racks="abcdefg", shards=2, flags=["--placement", rig.root / "placement", "--notaries=0"])
    rig.put(0, "key", 1, "value")  # In shard 1.
    rig.must("stop")
    rig.kill(*rig.nodes)
    if not CONTROL:
        rig.start(0, 1, 2, 3, 4)
        rig.await_listening(0, 1, 2, 3, 4)
        assert rig.tell("resume", "--wait=1") != 0 and rig.ledger(0)["stopped"] is None
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    rig.tell("resume")
    say("the shard that was still stopped reads", found := rig.ask(6, "GET", "key", seconds=15))
    return found != "value"


main(scenario)
