"""A node whose reads fail now and then sets most of its segments aside, and is unready long after the faults end.

One read of a segment in twenty fails as node 0 starts, and each flush takes 100 ms. With --control no read fails.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form(shards=8)
    rig.load(8000, 4000)
    rig.kill(0)
    paths = [word for it in rig.state(0).glob("*.seg") for word in ("-P", it)]
    inject = ["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", *paths, "-P", rig.state(0)]
    inject += ["-e", "trace=read,fsync", "-e", "inject=fsync:delay_exit=100ms"]
    rig.start(0, under=inject + ([] if CONTROL else ["-e", "inject=read:error=EIO:when=7+20"]))
    assert until(lambda: rig.log("node-0").count("found=") == 2, 60)
    say(found := [it[28:] for it in rig.log("node-0").splitlines() if "found=" in it][-1])
    began = time.monotonic()
    is_ready = rig.await_ready(0, seconds=10)
    say(f"ready: {is_ready}, {time.monotonic() - began:.1f} s after the load")
    return not is_ready or " 0 unread" not in found


main(scenario)
