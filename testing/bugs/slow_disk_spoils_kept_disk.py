"""A node whose folder takes 4 s to flush recovers into the very files that it is keeping for a redo.

`pawl status` says that they are kept, and the redo finds nothing in them. In the control a flush takes 0.3 s.
"""

import time

from rig import CONTROL, Error, main, option, say, until

OLD = (0, 1, 2, 3)
DELAY = option("delay", "300ms" if CONTROL else "4s")


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *OLD)
    rig.put(0, "key", 2, "current")
    time.sleep(0.5)

    say("a mistaken salvage: four disks are old, and node 4, which has the write, is off")
    rig.kill(*rig.nodes)
    rig.restore("old", *OLD)
    rig.start(*OLD)
    rig.await_listening(*OLD)
    time.sleep(1.5)
    assert rig.tell("salvage", "--yes") == 0

    say("node 4 reads its disk before its network is up")
    rig.cut([4], OLD)
    rig.start(4)
    assert until(lambda: "read the disk" in rig.log("node-4"), 20)
    time.sleep(1)
    say(f"from now on a flush of its folder takes {DELAY}, and the network comes up")
    calls = option("calls", "fsync")
    words = ["strace", "-f", "-o", "/dev/null", "-p", rig.running[4].pid, "-e", f"trace={calls}"]
    words += ["-e", f"inject={calls}:delay_exit={DELAY}"]
    rig.others.append(rig.spawn("strace", words))
    assert until(lambda: "attached" in rig.log("strace"), 20), rig.log("strace")
    time.sleep(0.5)
    rig.mend()
    # A node that refuses to recover has lost nothing.
    say("it has recovered:", until(lambda: rig.ready(4, "/readyz/disk"), 50))
    until(lambda: list(rig.state(4).glob("*.keeps")), 15)
    time.sleep(5)
    say("status:", [it for it in rig.pawl("status")[1].splitlines() if "kept" in it])
    say("node 4's log:", [it for it in rig.log("node-4").splitlines() if "keep" in it])

    say("the redo, with no disk slow")
    rig.power_cut()
    code, text = rig.pawl("salvage", "--redo", "--yes")
    say(f"pawl salvage --redo: exit {code}:", [it for it in text.splitlines() if "No disk" in it or "Another" in it])
    if code != 0:
        return False
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    assert not isinstance(reply, Error) or reply.startswith("LOST")
    return reply == [1, "retired"]


main(scenario, 145)
