"""Two nodes restarted, one after the other, and recovered while `pawl reset` waited for its yes. It then called them off.

--control: nothing restarts.
"""
import os
import pty
import signal
import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 99, "mistake")
    typed, terminal = pty.openpty()
    reset = rig.begin("reset", "key", "good", "--version", "7", stdin=terminal)
    assert until(lambda: "Type yes" in rig.log("reset"), 60)
    for node in [] if CONTROL else [1, 2]:
        rig.kill(node, how=signal.SIGTERM)
        rig.start(node)
        assert rig.await_ready(node, seconds=60)
        time.sleep(1)
    time.sleep(2)
    assert until(lambda: rig.tell("status") == 0, 60)
    os.write(typed, b"yes\n")
    code = reset.wait(60)
    say("reset: exit", code, rig.log("reset").split("reset it: ")[1].replace("\n", " "))
    return code != 0


main(scenario)
