"""`salvage --yes` shows a disk that has a write, and then goes on without it, when its node returns on an older disk.

The control restarts that node at the same moment, on the disk that it had.
"""

import time

from rig import CONTROL, main, say, until

OLD = (0, 1, 2, 3)


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *rig.nodes)
    rig.put(0, "key", 2, "current")
    time.sleep(1)
    rig.kill(*rig.nodes)
    rig.restore("old", *OLD)
    rig.snapshot("latest", 4)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    time.sleep(2)

    # The command flushes several files between its report and its first order.
    command = rig.begin_slowly("salvage", "--yes")
    assert until(lambda: "It ASSUMES" in rig.log("salvage") or command.poll() is not None, 40, 0.005)
    rig.kill(4)
    if not CONTROL:
        rig.restore("old", 4)
    rig.start(4)
    code = command.wait(100)
    say(f"pawl salvage --yes: exit {code}")
    words = ("digest", "restart", "Salvaged", "error")
    print("".join(it for it in rig.log("salvage").splitlines(True) if any(word in it for word in words)))
    if code != 0:
        say("the operator puts the later disk back")
        rig.kill(4)
        rig.restore("latest", 4)
        rig.start(4)
        rig.await_listening(4)
        rig.must("salvage", "--yes")
    reply = rig.ask(0, "PAWL.GET", "key", seconds=10)
    say("after the salvage:", reply)
    return reply != [2, "current"]


main(scenario, 140)
