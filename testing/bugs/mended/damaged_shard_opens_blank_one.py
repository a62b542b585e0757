"""A shard of which no disk has anything must stay halted without --accept-empty, even if another shard is damaged.

Four disks are empty. The fifth has lost its first segment, which had all of one shard and a part of the other.
In the control it is empty too.
"""

from rig import CONTROL, main, say, until

BLANK, DAMAGED = "b", "a"


def scenario(rig):
    rig.form(shards=2)
    assert [rig.ask(0, "CLUSTER", "KEYSLOT", it) // 8192 for it in (BLANK, DAMAGED)] == [0, 1]
    rig.put(0, BLANK, 2, "current")
    rig.put(0, f"{{{DAMAGED}}}early", 2, "current")
    rig.kill(4)
    first = list(rig.state(4).glob("*.seg"))
    rig.start(4)
    assert until(lambda: rig.ready(4, "/readyz/disk"), 15)
    rig.kill(3)
    rig.put(0, DAMAGED, 2, "current")

    rig.kill(*rig.nodes)
    for path in first:
        path.unlink()
    rig.power_cut(None, *range(5 if CONTROL else 4))
    code, text = rig.pawl("salvage", "--yes", "--accept-loss")
    say(f"salvage: exit {code}:\n{text}")
    assert CONTROL or "MAY BE INCOMPLETE" in text
    reply = rig.ask(0, "PAWL.SET", BLANK, 1, "retired", seconds=5 * (code == 0))
    say("a retired version gets", reply)
    return reply == "OK" or "--accept-empty" not in text


main(scenario, 100)
