"""Two nodes that were paused in mid-flush woke to say that their disks hung, so a reset failed and left its shard frozen.

Their disks take 0.3 s over a write and as long over its flush. In the control they are not paused.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    for node in (3, 4):
        calls, pid = "pwrite64,fdatasync", rig.running[node].pid
        words = ["strace", "-f", "-p", pid, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=300ms"]
        rig.others.append(rig.spawn(f"strace-{node}", words))
        assert until(lambda: "attached" in rig.log(f"strace-{node}"), 30)
    for turn in range(4):
        reset = rig.begin("reset", "key", f"value{turn}", "--version=1", "--yes")
        time.sleep(0.1 + 0.1 * turn)
        if not CONTROL:
            rig.pause(3, 4)
            time.sleep(2.1)
            rig.wake(3, 4)
        if reset.wait() != 0:
            say(rig.log("reset")[-400:])
            return True
        assert rig.await_ready(*rig.nodes)
    return False


main(scenario)
