"""A voter that missed a readmission stops the cluster when it returns, if the others had once started with clocks that were ahead.

Its roll has their earlier lives under higher numbers, so each of them takes itself for replaced. In the control the clocks are right.
"""

import glob

from rig import CONTROL, ip, main, say, until

SURVIVORS, RESTARTED, AWAY = [0, 1], [2, 3, 4, 5], 6


def scenario(rig):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    ahead = ["env", f"LD_PRELOAD={library}", "FAKETIME=+1h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    rig.form(racks="abcdefg")
    rig.cut(SURVIVORS, [*RESTARTED, AWAY])
    for node in RESTARTED:
        rig.kill(node)
        held = rig.log(f"node-{node}").count("is admitted")
        rig.start(node, under=[] if CONTROL else ahead)
        assert until(lambda node=node, held=held: rig.log(f"node-{node}").count("is admitted") > held, 30)
    rig.kill(*RESTARTED)
    rig.mend(f"ip saddr {ip(AWAY)} drop")
    rig.start(*RESTARTED)
    rig.await_listening(*RESTARTED)
    rig.must("readmit", "--yes")
    rig.put(0, "key", 1, "one")
    rig.mend()
    has_stopped = until(lambda: "readmit" in rig.pawl("status")[1], 10)
    say(rig.pawl("status")[1])
    return has_stopped


main(scenario)
