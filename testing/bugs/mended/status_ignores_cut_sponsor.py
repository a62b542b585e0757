"""`pawl status` must say to mend the link, when a clone-safe shard will serve nothing until that is done.

Node 0 is paused during a move. Nodes 1-3 restart, and the one link between node 0 and its only sponsor, node 5, is cut.
The control moves before the pause. The shard then reads, and status advises `pawl readmit`.
"""

import time

from rig import CONTROL, Error, ip, main, say, sh, until


def scenario(rig):
    rig.form("abcde", 1, flags=["--clone-safe"])
    rig.put(1, "key", 1, "v")
    rig.must("add", ip(5), "--rack", "e")
    rig.install(5), rig.nodes.append(5), rig.start(5), rig.await_listening(5)
    move = lambda: rig.must("retire", "--node", 4, "--yes")
    if CONTROL:
        move()
    rig.pause(0), rig.rule(f"ip daddr {ip(0)} drop")
    time.sleep(3.5)
    if not CONTROL:
        move()
    rig.kill(1, 2, 3)
    sh(*rig.machine(0), "ss", "-K", "state", "established")
    rig.start(1, 2, 3), rig.await_listening(1, 2, 3)
    rig.mend(), rig.cut([0], [5]), rig.wake(0)
    time.sleep(5)
    is_told = until(lambda: "Mend the links that are cut, and restart nothing" in rig.pawl("status")[1], 30, 0.5)
    print(rig.pawl("status")[1])
    say("read:", reply := rig.ask(1, "GET", "key"))
    return isinstance(reply, Error) and not is_told


main(scenario)
