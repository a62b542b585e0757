"""In a clone-safe cluster with one cut link, a restarted node asks for `readmit`, and `readmit` says that it does not wait.

The control cuts no link.
"""

import signal
import time

from rig import CONTROL, ip, main, say


def scenario(rig):
    rig.form(flags=["--clone-safe"])
    if not CONTROL:
        rig.cut([0], [1])
    time.sleep(2)
    assert rig.tell("status", "--can-stop", 0) == 0
    rig.kill(0, how=signal.SIGTERM)
    rig.start(0)
    if rig.await_ready(0, seconds=11):
        return False
    say("PAWL.SET ->", rig.ask(2, "PAWL.SET", "key", 1, "one"))
    asks = [line for line in rig.log("node-0").splitlines() if "pawl readmit" in line]
    say("node 0 logs:", asks[-1:])
    metrics = rig.http(f"{ip(0)}:7002", "/metrics").splitlines()
    say("its metrics:", [line for line in metrics if "admit" in line and not line.startswith("#")])
    rig.tell("readmit", "--yes", "--node", 0)
    return bool(asks) and not rig.await_ready(0, seconds=5)


main(scenario)
