"""A node passed /readyz before its disk had what it had recovered.

Node 0 gets an empty disk that is slow to flush, and the power fails as soon as it is ready. Its disk is then the only
one left. In the control it also passes /readyz/disk first.
"""

from rig import CONTROL, main, say, until

COUNT = 2000
CALLS = "fsync,fdatasync"
SLOW_DISK = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", f"trace={CALLS}", "-e", f"inject={CALLS}:delay_exit=100ms"]


def scenario(rig):
    rig.form(shards=4)
    rig.load(COUNT, 4000)
    rig.kill(0)
    rig.restore(None, 0)
    rig.start(0, under=SLOW_DISK)
    assert until(lambda: rig.ready(0, "/readyz/disk" if CONTROL else "/readyz"), 60, 0.01)
    rig.kill(0, 1, 2, 3, 4)
    rig.restore(None, 1, 2, 3, 4)
    rig.start(0, 1, 2, 3, 4)
    rig.await_listening(0, 1, 2, 3, 4)
    flags = ["--accept-empty", *["--accept-loss"] * ("--accept-loss" in rig.pawl("salvage", "--help")[1])]
    assert until(lambda: rig.tell("salvage", "--yes", *flags) == 0, 20)
    rig.await_ready(0, 1, 2, 3, 4)
    client = rig.client(0)
    kept = sum(client("EXISTS", f"key{index}") == 1 for index in range(COUNT))
    say(f"its disk had {kept} of {COUNT} registers")
    return kept < COUNT


main(scenario)
