"""The rebalance that WEAKENED advises clears the warning, the metric and so the alert, though it has mended nothing.

Eight nodes stand in four racks, and one of rack d is replaced by a spare in rack a. Afterwards rack a is turned off.
With --racks=abcde there are five. In the control the spare is in the node's own rack.
"""

from rig import CONTROL, ip, main, option, say, until

RACKS, SHARDS = option("racks", "aabbccdd"), 6
NODE, SPARE = len(RACKS) - 1, len(RACKS)


def scenario(rig):
    def is_said():
        is_raised = any(it.startswith("pawl_shard_weakened") for node in rig.running for it in rig.metrics(node))
        return ["WEAKENED" in rig.pawl("status")[1], is_raised]

    rig.form(RACKS, shards=SHARDS)
    rack = RACKS[NODE] if CONTROL else "a"
    rig.must("add", ip(SPARE), "--rack", rack, "--spare")
    rig.install(SPARE)
    rig.start(SPARE)
    rig.await_listening(SPARE)
    rig.kill(NODE)
    rig.must("replace", "--node", NODE, "--yes")
    say("after the replacement, the status and the metric warn:", is_said())
    print(rig.must("rebalance", "--yes", "--at-once", SHARDS))
    assert until(lambda: all(rig.ready(it, "/readyz/disk") for it in rig.running), 20)
    say("after the rebalance:", is_said())
    if any(is_said()):
        say("the operator adds a node in the rack that was left, and rebalances again")
        rig.must("add", ip(SPARE + 1), "--rack", RACKS[NODE])
        rig.install(SPARE + 1)
        rig.start(SPARE + 1)
        rig.await_listening(SPARE + 1)
        print(rig.must("rebalance", "--yes", "--at-once", SHARDS))
        assert until(lambda: not any(is_said()), 10, 0.5)
        assert until(lambda: all(rig.ready(it, "/readyz/disk") for it in rig.running), 20)

    rig.kill(*(node for node, it in enumerate(RACKS + rack) if it == "a"))
    replies = [until(lambda it=it: rig.ask(2, "PAWL.SET", f"key{it}", 1, "value") == "OK", 5) for it in range(20)]
    serving = sum(it["state"] == "serving" for it in rig.status()["shards"])
    say(f"with rack a off, {serving} of {SHARDS} shards serve, and {sum(replies)} of 20 writes succeed")
    return serving < SHARDS or not all(replies)


main(scenario, 110)
