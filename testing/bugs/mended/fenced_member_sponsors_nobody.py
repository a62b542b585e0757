"""Clone-safe: a fenced member sponsors nobody, and a fence makes a waiting member forget, so the paused member counts as restarted.

Node 0 is paused during a move. A reset is killed after its fence. Nodes 1-3 restart, and node 0 wakes. Nodes 0 and 5 never restart.
--control moves before the pause.
"""

import os
import signal
import time
from pathlib import Path

from rig import CONTROL, ip, main, say, sh, until


def scenario(rig):
    rig.form("abcde", 1, flags=["--clone-safe"])
    rig.put(1, "key", 1, "one")
    rig.must("add", ip(5), "--rack", "e")
    rig.install(5), rig.nodes.append(5), rig.start(5), rig.await_listening(5)
    move = ("retire", "--node", 4, "--yes")
    if CONTROL:
        rig.must(*move)
    rig.pause(0), rig.rule(f"ip daddr {ip(0)} drop")
    time.sleep(3.5)
    if not CONTROL:
        rig.must(*move)
    rig.put(1, "key", 2, "two")
    reset = rig.begin_slowly("reset", "other", "x", "--version", 1, "--yes")
    assert until(lambda: not rig.ready(5), 30, 0.005)
    for child in Path(f"/proc/{reset.pid}/task/{reset.pid}/children").read_text().split():
        os.kill(int(child), signal.SIGKILL)
    time.sleep(0.5)
    rig.kill(1, 2, 3), rig.start(1, 2, 3), rig.await_listening(1, 2, 3)
    sh(*rig.machine(0), "ss", "-K", "state", "established")
    rig.mend(), rig.wake(0)
    time.sleep(5)
    print(rig.pawl("status")[1])
    if rig.tell("resume", "--wait", 5):
        rig.tell("readmit", "--yes")
    reply = rig.ask(1, "PAWL.GET", "key", seconds=10)
    say("read:", reply)
    return reply != [2, "two"]


main(scenario)
