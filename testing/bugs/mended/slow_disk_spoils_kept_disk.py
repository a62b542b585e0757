"""A node whose folder took 4 s to flush recovered into the very files that it was keeping for a redo.

In the control a flush takes 0.3 s. `--calls=linkat` slows the hard links instead, and `--error=EPERM` makes them fail.
"""

import time

from rig import CONTROL, main, option, say, until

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
    fault = f"error={error}" if (error := option("error", "")) else f"delay_exit={DELAY}"
    words = ["strace", "-f", "-o", "/dev/null", "-p", rig.running[4].pid, "-e", f"trace={calls}"]
    words += ["-e", f"inject={calls}:{fault}"]
    rig.others.append(rig.spawn("strace", words))
    assert until(lambda: "attached" in rig.log("strace"), 20), rig.log("strace")
    time.sleep(0.5)
    rig.mend()
    assert until(lambda: rig.ready(4, "/readyz/disk"), 80), "it has not recovered"
    assert any(rig.state(4).glob("*.keeps"))

    say("the redo, with no disk slow")
    rig.power_cut()
    if rig.tell("salvage", "--redo", "--yes") != 0:
        return True
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the redo:", reply)
    return reply != [2, "current"]


main(scenario, 145)
