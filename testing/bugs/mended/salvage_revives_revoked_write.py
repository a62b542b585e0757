"""A write of a removed user takes effect after `pawl user remove` has succeeded, in a salvage that is given one old disk.

The write reaches only node 4's disk. That node restarts, and drops it in its recovery. In the control it keeps its true disk.
"""

from rig import CONTROL, ip, ips, main, say, sh, short, until

OTHERS = [0, 1, 2, 3]
LATE = "written with the old password".ljust(4000, ".")


def strand_write(rig):
    """The first round is small enough to pass, and the stores are not. A slow first round refuses the write."""
    rig.mend()
    rig.put(4, "warm", 1, "up")
    client = rig.client(4, "leaver", timeout=30)
    rig.rule(f"ip saddr {ip(4)} ip daddr {ips(OTHERS)} meta length gt 1000 drop")
    return client("PAWL.SET", "key", 2, LATE).startswith("UNCERTAIN")


def scenario(rig):
    rig.form()
    rig.must("user", "add", "leaver", "--role", "writer")
    rig.put(0, "key", 1, "as it should be")
    assert until(lambda: strand_write(rig), 40)
    assert until(lambda: rig.metrics(4).get("pawl_disk_backlog_bytes") == 0, 30)
    rig.kill(4)
    rig.snapshot("old", 4)
    # Its kernel would go on sending the stores, so it gets a new machine.
    sh(*rig.machine(4), "ip", "link", "delete", "eth0")
    rig.holders.pop(4).kill()
    rig.mend()
    rig.start(4)
    assert until(lambda: rig.tell("user", "remove", "leaver") == 0, 60)
    read = lambda: rig.ask(0, "PAWL.GET", "key", seconds=20)
    assert (before := read()) == [1, "as it should be"], before

    rig.kill(*rig.nodes)
    if not CONTROL:
        rig.restore("old", 4)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    assert until(lambda: "Halted" in rig.pawl("status")[1], 30)
    code, said = rig.pawl("salvage", "--yes")
    if code:
        assert not CONTROL and "version 2, by leaver, only on node 4: key" in said, said
        # As the refusal advises.
        rig.kill(4)
        rig.must("salvage", "--yes")
        rig.start(4)
        assert rig.await_ready(4)
        assert rig.ask(4, "PAWL.GET", "key", seconds=20) == before
    say(f"after the command: {short(before)}; after the salvage: {short(read())}")
    return read() == [2, LATE]


main(scenario)
