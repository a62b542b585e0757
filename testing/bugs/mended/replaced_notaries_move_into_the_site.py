"""Two notary machines are replaced by spares in their own racks. A rebalance then moves the notaries into the site,
whose loss halts shards. The control replaces nothing, and has the same rebalance and the same power cut.
"""

import time

from rig import CONTROL, Error, ip, main, say, until

SITE = list("abcdefghij")
KEYS = [f"key{it}" for it in range(60)]


def scenario(rig):
    rig.form([*SITE, "x notary", "y notary", "z notary"], shards=20)
    site = list(range(len(SITE)))
    for old, rack, new in [] if CONTROL else [(10, "x", 13), (11, "y", 14)]:
        rig.must("add", ip(new), "--rack", rack, "--spare")
        rig.install(new)
        rig.start(new)
        rig.await_listening(new)
        rig.kill(old)
        rig.must("replace", "--node", old, "--yes")
        rig.nodes = [new if it == old else it for it in rig.nodes]
    print(rig.must("rebalance", "--yes", "--at-once", 20))
    assert until(lambda: all(rig.ready(it, "/readyz/disk") for it in rig.nodes), 30)
    status = rig.status()
    racks = {it["node"]: it["rack"] for it in status["nodes"]}
    kinds = ("replicas", "notaries")
    seats = ("/".join("".join(racks[it["node"]] for it in shard[kind]) for kind in kinds) for shard in status["shards"])
    say("racks of replicas/notaries:", *seats)

    for key in KEYS:
        rig.put(0, key, 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *site)
    rig.cut([12], [it for it in rig.nodes if it != 12])  # One remote machine misses the last writes.
    for key in KEYS:
        rig.put(0, key, 2, "current")

    say("the site loses power, and its disks go back; the three remote machines stay up")
    rig.kill(*site)
    rig.restore("old", *site)
    rig.mend()
    rig.start(*site)
    rig.await_listening(*site)
    time.sleep(3)
    rig.tell("readmit", "--yes")
    if until(lambda: all(it["state"] == "serving" for it in rig.status()["shards"]), 12, 0.5):
        return any(rig.ask(0, "PAWL.GET", key, seconds=10) != [2, "current"] for key in KEYS)
    halted = [it["shard"] for it in rig.status()["shards"] if it["state"] == "halted"]
    say("halted shards:", halted)
    rig.tell("salvage", "--yes")
    replies = [rig.ask(0, "PAWL.GET", key, seconds=0.5) for key in KEYS]
    refused = sum(isinstance(it, Error) for it in replies)
    say(f"of {len(KEYS)} keys, {replies.count([1, 'retired'])} read the retired value, and {refused} cannot be read")
    return bool(halted)


main(scenario, 140)
