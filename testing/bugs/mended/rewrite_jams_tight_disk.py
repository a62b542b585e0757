"""A node with one unreadable segment, on a disk with little room to spare, never acknowledges a write again.

It recovers, serves, and then begins to write its log afresh, which fills the disk. Squeezing does not get it out.
With one other node off, the cluster then takes no writes. In the control every segment can be read.
--spare is the disk's free room in MB, and --count the number of values of 4,000 bytes.
"""

import shutil
import time

from rig import CONTROL, main, option, say, sh

# Root without the right to read any file, like the user `pawl` of the systemd unit.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def scenario(rig):
    rig.form(shards=4)
    state = rig.state(0)
    rig.kill(0)
    sh("mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", state)
    rig.mounts.append(state)
    rig.start(0)
    assert rig.await_ready(0)
    rig.load(option("count", 9000), 4000)
    time.sleep(2)
    rig.kill(0)
    used = shutil.disk_usage(state).used
    sh("mount", "-o", f"remount,size={used + (option('spare', 5) << 20)}", state)
    if not CONTROL:
        min(state.glob("*.seg")).chmod(0)
    rig.start(0, under=UNPRIVILEGED)
    assert rig.await_ready(0)
    time.sleep(1)
    rig.kill(1)
    began = time.monotonic()
    reply = rig.ask(2, "PAWL.SET", "k", 1, "one", seconds=option("seconds", 30))
    free = shutil.disk_usage(state).free
    say(f"{used >> 20} MB used, {free >> 20} MB free. With node 1 off, a write after {time.monotonic() - began:.1f} s:", reply)
    say("node 0 logs:", [line[28:110] for line in rig.log("node-0").splitlines() if "disk" in line][-2:])
    return reply != "OK"


main(scenario)
