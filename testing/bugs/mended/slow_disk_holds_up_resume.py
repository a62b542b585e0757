"""A resume needs both notaries that are left, and they copy from node 0, whose link is slow. Four other disks match the stop.

With --few-match, the only other is node 1's. In the control node 0's link is quick.
"""

import time

from rig import CONTROL, flag, main, say, until


def scenario(rig):
    rig.form("abcababc", 1, notaries=True)
    rig.load(4000, 4000)
    rig.must("stop")
    rig.kill(*rig.nodes)
    if flag("few-match"):
        rig.restore(None, 2, 3, 4)
    if not CONTROL:
        rig.narrow(0, 2, outward=True)
    nodes = [node for node in rig.nodes if node != 7]
    rig.start(*nodes)
    rig.await_listening(*nodes)
    began, resume = time.monotonic(), rig.begin("resume")
    has_ended = until(lambda: resume.poll() is not None, 30)
    say(f"after {time.monotonic() - began:.1f} s:", rig.log("resume"))
    if has_ended:
        assert resume.returncode == 0 and rig.ask(1, "GET", "key1", seconds=5).startswith("1:1:")
    return not has_ended


main(scenario)
