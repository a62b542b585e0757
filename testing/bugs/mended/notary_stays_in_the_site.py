"""A notary machine that stands in the site is replaced by another spare in the site, though one outside is ready.

`pawl replace` is given as WEAKENED advises. With --keeper the keeper does it. In the control the only spare is outside.
"""

from rig import CONTROL, flag, ip, main, say, until

NOTARY = 5


def scenario(rig):
    def add_spare(machine, rack):
        rig.must("add", ip(machine), "--rack", rack, "--spare")
        rig.install(machine)
        rig.start(machine)
        rig.await_listening(machine)

    rig.form([*"abcde", "x notary", "y notary", "z notary"], shards=2)
    add_spare(8, "a")
    rig.kill(NOTARY)
    # Release 0.5.0 did this by default.
    assert "WEAKENED" in rig.must("replace", "--node", NOTARY, "--with", 8, "--yes")
    add_spare(9, "x")
    if not CONTROL:
        add_spare(10, "a")
    if flag("keeper"):
        rig.begin("keep", "--after", 4)
        assert until(lambda: "has started" in rig.log("keep"), 20), rig.log("keep")
        rig.kill(8)
        assert until(lambda: "replaced node" in rig.log("keep"), 40), rig.log("keep")
    else:
        print(rig.must("replace", "--node", 8, "--yes"))
    rack = next(it["rack"] for it in rig.status()["nodes"] if it["node"] == NOTARY)
    say(f"node {NOTARY} is now in rack {rack}")
    return rack != "x"


main(scenario, 110)
