"""After one failed read at a start, a node that lacks some shard has no limit on its log until it is restarted.

Seven nodes, so each lacks some shards. Node 0 fails to read a segment as it starts, recovers, and passes /readyz/disk.
Its flushes are slow, and a few megabytes of keys are written again and again. With --control no read fails.
"""

import time
from contextlib import suppress

from rig import CONTROL, main, option, say, until


def scenario(rig):
    rig.form(racks=option("racks", "abcdefg"), shards=7)
    rig.load(100, 100)
    rig.kill(0)
    segment = max(rig.state(0).glob("*.seg"), key=lambda it: it.stat().st_size)
    segment.chmod(0o600 if CONTROL else 0)
    calls = "fsync,fdatasync"
    slow = ["strace", "-f", "-D", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={calls}"]
    slow += ["-e", f"inject={calls}:delay_exit={option('delay', 200)}ms"]
    rig.start(0, under=[*slow, "setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    assert rig.await_ready(0, seconds=40), rig.log("node-0")
    if not until(lambda: rig.ready(0, "/readyz/disk"), 10):
        say("not ready by /readyz/disk", rig.log("node-0")[-1500:], rig.pawl("status")[1])
    assert CONTROL or "1 unread" in rig.log("node-0")
    client, most, written, end = rig.client(1), 0, 0, time.monotonic() + option("seconds", 90)
    while time.monotonic() < end and written < 60_000:
        client.many([("SET", f"plain{(written + it) % 2000}", "x" * 4000) for it in range(50)])
        written += 50
        with suppress(FileNotFoundError):
            most = max(most, sum(it.stat().st_size for it in rig.state(0).glob("*.seg")) >> 20)
    say(f"8 MiB of data in the cluster, {written * 4000 >> 20} MiB sent; node 0 had up to {most} MiB of segments")
    return most > 70


main(scenario)
