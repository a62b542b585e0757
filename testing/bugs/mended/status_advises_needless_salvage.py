"""One notary is cut off while a stop freezes the shard and is killed. The replicas and another notary restart, and the cut
is mended. Two notaries remember, one frozen and one serving, and `pawl resume` works. But `pawl status` counted one, and
advised a salvage.

In the control no notary is cut off, so both are frozen.
"""

import time

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    # By default, six of eight voters that restart together would need `pawl readmit`.
    rig.form("aabbcxyz", notaries=True, flags=["--trust-single-copies"])
    rig.put(0, "key", 1, "kept")
    if not CONTROL:
        rig.rule(f"ip saddr {ip(5)} drop", f"ip daddr {ip(5)} drop")
    # Slow orders leave time to kill it between the fence and the record of the stop.
    slowly = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "inject=clock_nanosleep:delay_exit=200ms"]
    stop = rig.begin("stop", on=slowly)
    assert until(lambda: not rig.ready(6) and not rig.ready(7), 30, 0.001)
    stop.kill()
    stop.wait()
    assert rig.ledger()["ballot"] > 1 and rig.ledger()["stopped"] is None, "the kill was badly timed"
    rig.kill(0, 1, 2, 3, 4, 7)
    rig.start(0, 1, 2, 3, 4, 7)
    rig.mend()
    time.sleep(7)
    status = rig.pawl("status")[1]
    say(status)
    assert rig.tell("resume") == 0 and rig.ask(0, "GET", "key", seconds=10) == "kept"
    return "salvage" in status


main(scenario)
