"""After a start that cannot read one file, a full disk does not free itself, and its node never serves.

Node 4 is away while every register is written again. It starts on its own disk, which has room for 2.6 times the data.
With --megabytes=85 it now and then stays full, which is a known issue.
With --control no read fails. --call=fdatasync fails that call instead.
"""

import time

from rig import CONTROL, main, option, say, until

COUNT = option("count", 10_000)


def scenario(rig):
    rig.form(shards=option("shards", 8))
    rig.give_small_disk(4, option("megabytes", 100))
    rig.load(COUNT, 4000, version=1)
    rig.load(COUNT * 2 // 3, 4000, version=2)
    assert until(lambda: rig.ready(4, "/readyz/disk"), 30)
    time.sleep(2)
    rig.kill(4)
    rig.load(COUNT, 4000, version=3)
    segment, call = max(rig.state(4).glob("*.seg"), key=lambda it: it.stat().st_size), option("call", "read")
    inject = ["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", "-P", segment]
    inject += ["-e", f"trace={call}", "-e", f"inject={call}:error=EIO" + ("" if call == "read" else ":when=1..2")]
    rig.start(4, under=() if CONTROL else inject)
    began = time.monotonic()
    is_ready = rig.await_ready(4, seconds=option("wait", 40))
    say(f"ready: {is_ready} after {time.monotonic() - began:.1f} s")
    if not is_ready:
        print(rig.pawl("status")[1])
    say([it[28:] for it in rig.log("node-4").splitlines() if "found=" in it][-1])
    if not is_ready:
        rig.kill(4)
        rig.start(4)
        say("after a restart with no fault, ready:", rig.await_ready(4))
    return not is_ready


main(scenario)
