"""The keeper uses a spare of another rack, and nothing says that the cluster no longer survives a rack's loss.

Its log, `pawl status` and a metric must say so, and writes must survive that rack once their advice has been followed.
In the control the spare is in the dead node's rack.
"""

from rig import CONTROL, ip, main, say, until

SHARDS, AFTER = 20, 4


def scenario(rig):
    rig.form(racks="abcabcabc", shards=SHARDS)
    rig.must("add", ip(9), "--rack", "a" if CONTROL else "c", "--spare")
    rig.install(9)
    rig.start(9)
    rig.await_listening(9)
    rig.begin("keep", "--after", AFTER, "--metrics", "127.0.0.1:6381")
    assert until(lambda: "has started" in rig.log("keep"), 20), rig.log("keep")
    rig.kill(0)
    assert until(lambda: "replaced node" in rig.log("keep"), AFTER + 20), rig.log("keep")
    assert rig.await_ready(9)

    def is_said():
        is_raised = any(it.startswith("pawl_shard_weakened") for it in rig.metrics(1))
        return ["WEAKENED" in rig.log("keep"), "WEAKENED" in rig.pawl("status")[1], is_raised]

    if not until(lambda: is_said() == [not CONTROL] * 3, 10, 0.5):
        say("the log, the status and the metric:", is_said())
        return True
    if not CONTROL:
        print(rig.must("rebalance", "--yes", "--at-once", SHARDS))
        assert until(lambda: is_said()[1:] == [False, False], 10, 0.5), rig.pawl("status")[1]
    assert until(lambda: all(rig.ready(it, "/readyz/disk") for it in rig.running), 20)

    rig.kill(2, 5, 8, *([] if CONTROL else [9]))
    replies = [until(lambda it=it: rig.ask(1, "PAWL.SET", f"key{it}", 1, "value") == "OK", 5) for it in range(20)]
    serving = sum(it["state"] == "serving" for it in rig.status()["shards"])
    say(f"with rack c off, {serving} of {SHARDS} shards serve, and {sum(replies)} of 20 writes succeed")
    return serving < SHARDS or not all(replies)


main(scenario, 145)
