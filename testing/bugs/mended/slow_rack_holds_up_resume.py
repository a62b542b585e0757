"""One slow rack must not hold up a resume. After a planned stop all five disks match, and rack b (nodes 1, 4 and 6) is on slow links. Racks a and c are a write quorum.

In the control rack b is turned off.
"""

import time

from rig import CONTROL, main, say

RACK = [1, 4, 6]


def scenario(rig):
    rig.form("abcababc", 1, notaries=True)
    rig.load(6000, 4000)
    rig.must("stop")
    rig.kill(*rig.nodes)
    rest = [node for node in rig.nodes if node not in RACK]
    for node in RACK:
        rig.narrow(node, 5)
        rig.narrow(node, 5, outward=True)
    nodes = rest if CONTROL else rig.nodes
    rig.start(*nodes)
    rig.await_listening(*nodes)
    time.sleep(2)
    began = time.monotonic()
    code = rig.tell("resume")
    say(f"it took {(took := time.monotonic() - began):.1f} s; GET:", rig.ask(0, "GET", "key1")[:20])
    return code != 0 or took > 30


main(scenario)
