"""A replica with an empty, slow disk served only once that had taken the whole shard.

It must serve sooner, and the operator must hear that its disk is behind. In the end a resume has only that disk.
In the control the disk is quick.
"""

from rig import CONTROL, Rig, main, say, until

COUNT, SIZE = 10_000, 4000


def scenario(rig: Rig) -> bool:
    rig.form(shards=2)
    rig.load(COUNT, SIZE)
    rig.kill(0)
    rig.restore(None, 0)
    rig.pause(1, 2, 3, 4)
    rig.start(0)
    rig.await_listening(0)
    tracer = rig.spoil_flushes(0, "delay_enter=1us" if CONTROL else "delay_enter=500ms")
    earlier = len(rig.log("node-0"))
    rig.wake(1, 2, 3, 4)
    assert until(lambda: "every replica and notary is serving" in rig.log("node-0")[earlier:], 60), rig.log("node-0")
    say("node 0 serves, and its disk has", on_disk := rig.metrics(0)["pawl_disk_bytes"])
    if not CONTROL:
        said = [rig.pawl("status")[1], rig.pawl("status", "--can-stop", 0)[1], rig.pawl("status", "--can-stop", 1)[1]]
        if on_disk >= COUNT * SIZE or rig.ready(0) or not all("written to the disks of node 0" in it for it in said):
            say(said)
            return True
    tracer.kill()
    assert until(lambda: rig.pawl("status", "--can-stop", 4)[0] == 0, 30)
    rig.kill(4)
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.restore(None, 1, 2, 3, 4)
    rig.start(*rig.nodes)
    return rig.tell("resume") != 0 or sum(it["registers"] for it in rig.status()["shards"]) != COUNT


main(scenario)
