"""A shard takes no write for over 10 s, if the replicas that it waits for cannot write what they lack in that time.

Three replicas of five restart with old disks that have a horizon, so they must flush all 40 MB before they serve.
Those disks write 2 MB a second. In the control they are not slowed.
"""

import time

from rig import CONTROL, main, say, sh, until

SLOW = [2, 3, 4]
SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) {
    usleep(count / 2);
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def scenario(rig):
    sh("cc", "-shared", "-fPIC", "-x", "c", "-o", rig.root / "slow.so", "-", input=SHIM)
    # A clone-safe shard would wait for `readmit` after three restarts.
    rig.form(flags=["--trust-single-copies"])
    rig.put(0, "gone", 1, "value")
    rig.must("erase", "gone", "--yes")
    time.sleep(1)
    rig.snapshot("old", *SLOW)
    rig.load(10_000, 4000)
    rig.kill(*SLOW)
    rig.restore("old", *SLOW)
    rig.start(*SLOW, under=[] if CONTROL else ["env", f"LD_PRELOAD={rig.root / 'slow.so'}"])
    began = time.monotonic()
    assert until(lambda: rig.ask(0, "PAWL.SET", "new", 1, "value") == "OK", 90), "it never healed"
    say(f"it writes after {(seconds := time.monotonic() - began):.1f} s")
    return seconds > 10


main(scenario)
