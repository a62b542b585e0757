"""A cluster is restored twice from one backup: by a clock that is 20 minutes fast, and then by one as slow.

Neither is refused. The first restore's history outranked the second's, so when its nodes returned, shards halted or read
acknowledged keys as nil. In the control both clocks are right.
"""

import glob
import shutil

from rig import CONTROL, ip, main, option, say, until

KEYS = [f"key{it}" for it in range(40)]


def clock(error: str) -> list[str]:
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return [] if CONTROL else ["env", f"LD_PRELOAD={library}", f"FAKETIME={error}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]


def scenario(rig):
    rig.form(shards=8)
    rig.snapshot("backup", *rig.nodes)
    backup = shutil.copytree(rig.dir, rig.root / "backup")
    first, second = clock(option("first", "+1200")), clock(option("second", "-1200"))

    def restore(nodes, by):
        rig.kill(*nodes)
        rig.restore("backup", *nodes)
        rig.start(*nodes)
        rig.await_listening(*nodes)
        assert rig.begin("salvage", "--yes", "--accept-old-folder", on=by).wait() == 0, rig.log("salvage")

    restore(rig.nodes, first)
    added = [5, 6, 7]
    for node in added:
        rig.must("add", ip(node))
        rig.install(node)
        rig.start(node)
    rig.await_listening(*added)
    assert rig.begin("rebalance", "--yes", on=first).wait() == 0, rig.log("rebalance")

    rig.pause(4, *added)
    rig.rule(f"ip daddr {ip(4)} tcp flags syn drop")  # A salvage would otherwise see that it runs.
    rig.dir = backup
    shutil.rmtree(rig.root / "operator-state", ignore_errors=True)  # The restore is made on another machine.
    restore([0, 1, 2, 3], second)
    for key in KEYS:
        rig.put(1, key, 2, "current")

    rig.mend()
    rig.wake(4, *added)
    until(lambda: all("another history" in rig.log(f"node-{node}") for node in added), 15)
    say("the keys read", seen := {str(rig.ask(1, "GET", key, seconds=1))[:11] for key in KEYS})
    return seen != {"current"}


main(scenario)
