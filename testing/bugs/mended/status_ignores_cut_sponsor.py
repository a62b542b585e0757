"""`pawl status` gave advice that did not help, when a clone-safe shard served nothing behind one cut link.

Node 0 is paused during a move. Nodes 1-3 restart, and the link between nodes 0 and 5, which stayed up, is cut.
Status must name that link, and its advice must bring the value back. The control moves before the pause.
"""

import time

from rig import CONTROL, ip, main, say, sh, until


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
    advice = ["pawl readmit", "node 0 cannot reach node 5"]
    is_told = until(lambda: all(words in rig.pawl("status")[1] for words in advice), 30, 0.5)
    print(rig.pawl("status")[1])
    rig.tell("readmit", "--yes")
    say("read:", reply := rig.ask(1, "GET", "key", seconds=10))
    return reply != "v" or not is_told


main(scenario)
