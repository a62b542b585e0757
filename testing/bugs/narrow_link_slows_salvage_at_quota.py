"""If the nodes are past their --max-memory, a salvage of 2 MB takes over 30 s while one notary has a link of 1 Mbit/s.

That link is full, so its heartbeats come and go. A salvage that begins while they are gone leaves the notary out, and may
end in time. About six in seven do, so the power cuts go on until one is late. In the control that link is as wide as the others.
"""

from rig import CONTROL, main, say, until

POWER_CUTS, WIDE_MEGABITS = 100, 10_000


def scenario(rig):
    rig.form("aabbcdef", shards=20, notaries=True)
    rig.load(2000, 1000)
    for _ in range(POWER_CUTS):
        rig.kill(*rig.nodes)
        rig.start(*rig.nodes, flags=["--max-memory", 1])
        rig.await_listening(*rig.nodes)
        assert until(lambda: "for shards 0-19," in rig.pawl("salvage", "--dry-run")[1], 60), "the shards did not halt"
        if not CONTROL:
            rig.narrow(7, 1)
        salvage = rig.begin("salvage", "--yes")
        until(lambda salvage=salvage: salvage.poll() is not None, 30)
        say(f"pawl salvage --yes: exit {salvage.returncode}:", rig.log("salvage")[-300:])
        if salvage.returncode is None:
            return True
        assert salvage.returncode == 0, "the salvage failed, which is not this bug"
        rig.narrow(7, WIDE_MEGABITS)
    return False


main(scenario, seconds=1100)
