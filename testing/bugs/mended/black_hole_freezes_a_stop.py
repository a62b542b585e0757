"""Node 4's link loses large packets on their way to its peers. `pawl stop` freezes the serving shard, and gets no further.

In the control node 4 is turned off first. See journal/bug-black-hole-freezes-a-stop.md.
"""

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form("abcababc", 1, notaries=True)
    rig.load(2000, 800)
    rig.rule(f"ip saddr {ip(4)} ip daddr & 0.0.0.255 == 0.0.0.2 meta length > 1400 drop")
    if CONTROL:
        rig.kill(4)
    stop = rig.begin("stop")
    if until(lambda: stop.poll() is not None, 20):
        assert stop.returncode == 0, rig.log("stop")
        return False
    say("GET:", rig.ask(1, "GET", "key1")[:70])
    stop.kill()
    stop.wait()
    rig.kill(4)
    rig.must("resume")
    assert rig.ask(1, "GET", "key1", seconds=5).startswith("1:1:")
    return True


main(scenario)
