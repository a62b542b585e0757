"""After one unread file, a node whose flushes take 200 ms fails /readyz for most of a minute.

It has recovered, and writes all its data again. With --control every file can be read.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(shards=8)
    rig.load(4000, 4000)
    rig.kill(0)
    min(rig.state(0).glob("*.seg"), key=lambda it: it.stat().st_size).chmod(0o600 if CONTROL else 0)
    calls = "fsync,fdatasync"
    slow = ["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={calls}"]
    slow += ["-e", f"inject={calls}:delay_exit=200ms"]
    rig.start(0, under=[*slow, "setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    assert until(lambda: rig.log("node-0").count("found=") == 2, 60)
    assert CONTROL or "1 unread" in rig.log("node-0")
    began = time.monotonic()
    is_ready = rig.await_ready(0, seconds=10)
    say(f"ready: {is_ready}, {time.monotonic() - began:.1f} s after the load")
    return not is_ready


main(scenario)
