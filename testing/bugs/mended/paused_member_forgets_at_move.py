"""Clone-safe: a member that is only paused (or cut off) while its shard moves threw its memory away when it returns.

--restarts=1 (default): one other node restarts. The shard took no writes until `pawl readmit`.
--restarts=3: the shard halted, and `pawl readmit` could not help, though two of five replicas never restarted.
--cut uses a cut for the pause. --control moves the shard before the pause.
"""

import time

from rig import CONTROL, flag, ip, main, option, say


def scenario(rig):
    restarts = option("restarts", 1)
    rig.form("abcde", 1, flags=["--clone-safe"])
    rig.put(1, "key", 1, "one")
    rig.must("add", ip(5), "--rack", "e")
    rig.install(5), rig.nodes.append(5), rig.start(5), rig.await_listening(5)
    move = lambda: rig.must("retire", "--node", 4, "--yes")
    if CONTROL:
        move()
    rig.cut([0], [1, 2, 3, 4, 5]) if flag("cut") else rig.pause(0)
    if flag("cut"):
        rig.rule(f"ip daddr {ip(0)} drop")
    time.sleep(2)
    if not CONTROL:
        move()
    rig.put(1, "key", 2, "two")
    say("node 4 is retired; node 0 is away, and has never restarted")
    others = [1, 2, 3][:restarts]
    rig.kill(*others), rig.start(*others), rig.await_listening(*others)
    time.sleep(1)
    rig.mend(), rig.wake(0)
    say(f"restarted {others} with their own disks; node 0 is back; no more faults")
    if restarts > 1:
        time.sleep(4)
        rig.tell("readmit", "--yes")
    write = rig.ask(5, "PAWL.SET", "key", 3, "three", seconds=20)
    say("write, tried for 20 s:", write, "| read:", rig.ask(5, "GET", "key"))
    print(rig.pawl("status")[1])
    return write != "OK"


main(scenario)
