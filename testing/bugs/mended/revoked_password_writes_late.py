"""A write that was begun with an old password takes effect after `pawl user rotate --finish` has succeeded, as after `remove`.

The write reaches only node 4, which is cut off while the command first runs. It is run again until it succeeds.
In the control the write is done before then.
"""

from rig import CONTROL, ip, ips, main, say, short, until

OTHERS = [0, 1, 2, 3]
LATE = "written with the old password".ljust(4000, ".")


def strand_write(rig, password):
    """The first round is small enough to pass, and the stores are not. A slow first round refuses the write."""
    rig.mend()
    rig.put(4, "warm", 1, "up")
    client = rig.client(4, "leaver", password, timeout=30)
    rig.rule(f"ip saddr {ip(4)} ip daddr {ips(OTHERS)} meta length gt 1000 drop")
    reply = client("PAWL.SET", "key", 2, LATE)
    say("PAWL.SET ->", reply)
    return reply.startswith("UNCERTAIN")


def scenario(rig):
    rig.form()
    rig.must("user", "add", "leaver", "--role", "writer")
    password = (rig.dir / "clients/leaver.password").read_text().strip()
    rig.put(0, "key", 1, "as it should be")
    rig.must("user", "rotate", "leaver")
    assert until(lambda: strand_write(rig, password), 40)
    read = lambda: rig.ask(0, "PAWL.GET", "key", seconds=20)
    if CONTROL:
        rig.mend()
        assert until(lambda: read() == [2, LATE], 60)
    rig.cut([4], OTHERS)
    rig.rule(f"ip daddr {ip(4)} tcp dport {7001 + 3 * 4} drop")
    finish = lambda: rig.tell("user", "rotate", "leaver", "--finish") == 0
    if not finish():
        rig.mend()
        assert until(finish, 60)
    before = read()
    assert isinstance(before, list), before
    rig.mend()
    has_landed = until(lambda: read() == [2, LATE], 10) and before != [2, LATE]
    say(f"after the command: {short(before)}; once the network is mended: {short(read())}")
    return has_landed


main(scenario)
