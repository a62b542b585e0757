"""`salvage --yes` leaves out a node that goes away while the command waits for its disk to be read, and loses an acknowledged write.

Nodes 3 and 4 have intact disks, and node 4 has missed the write. Node 3 is slow to read its disk, and the command says that it waits.
Node 3 then crashes. With --returns it is started again 2 s later, well within the 5 s of the runbook. In the control it stays up.
"""

import time

from rig import CONTROL, flag, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    rig.pause(0, 1, 2)
    rig.snapshot("old", 0, 1, 2)
    rig.wake(0, 1, 2)
    rig.kill(4)
    rig.put(0, "key", 2, "current")
    rig.kill(0, 1, 2, 3)
    rig.restore("old", 0, 1, 2)
    rig.start(0, 1, 2, 4)
    paths, calls = [word for it in rig.state(3).glob("*.seg") for word in ("-P", it)], "read,pread64"
    slowly = ["strace", "-f", "-D", "-o", "/dev/null", *paths, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=1500ms"]
    rig.start(3, under=slowly)
    rig.await_listening(*rig.nodes)
    salvage = rig.begin("salvage", "--yes")
    assert until(lambda: "Waiting for a disk to be read, at node 3" in rig.log("salvage"), 30), rig.log("salvage")
    if not CONTROL:
        rig.kill(3)
        if flag("returns"):
            time.sleep(2)
            rig.start(3)
    say(f"pawl salvage --yes: exit {salvage.wait()}:", rig.log("salvage"))
    rig.start(*(it for it in rig.nodes if it not in rig.running))
    rig.await_listening(3)
    if salvage.returncode != 0:
        rig.must("salvage", "--yes")
    assert rig.await_ready(*rig.nodes, seconds=30)
    say("GET key ->", found := [rig.ask(it, "GET", "key", seconds=20) for it in rig.nodes])
    return "retired" in found


main(scenario)
