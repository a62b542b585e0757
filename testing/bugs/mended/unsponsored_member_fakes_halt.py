"""Clone-safe: a member that waits for a sponsor counted as restarted, so a shard that was only unavailable was called halted.

Node 0 is paused during a move. Later nodes 1-3 restart with old disks while node 5 is paused. Nodes 0 and 5 never restart.
By default the script does as `pawl status` says. --wait wakes node 5 instead. --control moves before the pause.
"""

import time

from rig import CONTROL, flag, ip, main, say, sh


def scenario(rig):
    rig.form("abcde", 1, flags=["--clone-safe"])
    rig.put(1, "key", 1, "retired")
    rig.must("add", ip(5), "--rack", "e")
    rig.install(5), rig.nodes.append(5), rig.start(5), rig.await_listening(5)
    move = lambda: rig.must("retire", "--node", 4, "--yes")
    if CONTROL:
        move()
    rig.pause(0), rig.rule(f"ip daddr {ip(0)} drop")
    time.sleep(3.5)
    if not CONTROL:
        move()
    time.sleep(1)
    rig.snapshot("old", 1, 2, 3)
    rig.put(1, "key", 2, "current")
    rig.pause(5), rig.kill(1, 2, 3), rig.restore("old", 1, 2, 3)
    sh(*rig.machine(0), "ss", "-K", "state", "established")
    rig.start(1, 2, 3), rig.await_listening(1, 2, 3)
    rig.mend(), rig.wake(0)
    time.sleep(5)
    status = rig.pawl("status")[1]
    print(status)
    say("read:", rig.ask(1, "PAWL.GET", "key"))
    is_called_halted = "halted" in status.lower()
    print(rig.pawl("salvage", "--dry-run")[1])
    if "pawl salvage" in status and not flag("wait") or flag("salvage"):
        rig.tell("salvage", "--yes")
    rig.wake(5)
    time.sleep(4)
    reply = rig.ask(1, "PAWL.GET", "key", seconds=10)
    say("node 5 is back; version 2 was acknowledged; read:", reply)
    return is_called_halted


main(scenario)
