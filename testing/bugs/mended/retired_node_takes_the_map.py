"""A node that had just heard of its retirement had lost every link, and gave out a slot map with all the slots at itself.

A client that took that map sent everything to a node that was about to exit. Its disk is slow here, which
keeps it running a little longer. In the control no node is retired.
"""

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form(racks="abcdef", shards=6)
    client, seen = rig.client(5), set()
    rig.spoil_flushes(5, "delay_enter=300ms")
    if not CONTROL:
        rig.begin("retire", "--node", 5, "--yes")

    def has_exited():
        if isinstance(slots := client("CLUSTER", "SLOTS"), list):
            seen.add(frozenset(it[2][0] for it in slots))
        return CONTROL or rig.running[5].poll() is not None

    assert until(has_exited, 100, 0.005) and seen, rig.log("retire")
    say("the smallest map that it gave out had slots at", sorted(min(seen, key=len)))
    return {ip(5)} in seen


main(scenario)
