"""A node whose disk failed its flushes could not start, so `resume` could not use the only disk that matched the stop.

It now starts. It must still count for no write, even if the only flush that fails is that of the state folder's name.
In the control the flushes succeed.
"""

import os
import signal
import time

from rig import CONTROL, main, say, until

CALLS = "fsync,fdatasync"


def start_failing(rig, *only):
    """Gives the process of strace, which leaves the node running if it is killed. None if the node does not start."""
    faults = [] if CONTROL else ["-e", f"inject={CALLS}:error=EIO"]
    rig.start(0, under=["strace", "-D", "-f", "-o", "/dev/null", *only, "-e", f"trace={CALLS}", *faults])
    if not until(lambda: rig.metrics(0), 30):
        return None
    status = open(f"/proc/{rig.running[0].pid}/status").read()
    return int(status.split("TracerPid:")[1].split()[0])


def scenario(rig):
    # By default, a node that starts while another is down would need `pawl readmit`.
    rig.form(flags=["--trust-single-copies"])
    rig.put(0, "k", 1, "one")
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.restore(None, 1, 2, 3, 4)
    rig.start(1, 2, 3, 4)
    start_failing(rig)
    if rig.tell("resume") != 0 or rig.ask(1, "GET", "k", seconds=10) != "one":
        return True

    rig.kill(0)
    rig.await_ready(1, 2, 3, 4)
    tracer = start_failing(rig, "-P", rig.state(0).parent)
    rig.kill(4)
    time.sleep(2)
    reply = rig.ask(1, "PAWL.SET", "k", 2, "two")
    say("a write that needs the node whose folder's name is not flushed:", reply)
    if reply == "OK" and not CONTROL:
        return True
    os.kill(tracer, signal.SIGKILL)
    reply = rig.ask(1, "PAWL.SET", "k", 3, "three", seconds=20)
    say("and once the fault has ended:", reply)
    return reply != "OK"


main(scenario)
