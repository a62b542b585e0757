"""With majorities, a write of a removed user takes effect after `pawl user remove` has succeeded, if a second copy answered for its node.

The write reaches only the first copy of node 4, which is then cut off. In the control that copy is killed, so it is a restart.
"""

from rig import CONTROL, ip, ips, main, say, sh, short, until

OTHERS, COPY = [0, 1, 2, 3, 5, 6, 7], 104
LATE = "written with the old password".ljust(4000, ".")


def strand_write(rig):
    """The first round is small enough to pass, and the stores are not. A slow first round refuses the write."""
    rig.mend()
    rig.put(4, "warm", 1, "up")
    client = rig.client(4, "leaver", timeout=30)
    rig.rule(f"ip saddr {ip(4)} ip daddr {ips(OTHERS)} meta length gt 1000 drop")
    return client("PAWL.SET", "key", 2, LATE).startswith("UNCERTAIN")


def scenario(rig):
    rig.form(racks="abcdefgh", notaries=True)
    rig.must("user", "add", "leaver", "--role", "writer")
    rig.put(0, "key", 1, "as it should be")
    assert until(lambda: strand_write(rig), 40)
    # A link that only fell silent would make the command fail, so the host resets them.
    rig.rule("tcp flags rst accept", f"ip saddr {ips(OTHERS)} ip daddr {ip(4)} meta l4proto tcp reject with tcp reset")
    rig.cut([4], [*OTHERS, COPY])
    if CONTROL:
        rig.kill(4)
    rig.clone(4, callers=OTHERS)
    # The operator's calls go to the second copy too.
    redirect = f"ip daddr {ip(4)} tcp dport {7001 + 3 * 4} dnat to {ip(COPY)}"
    sh("nft", f"add chain ip clones output {{ type nat hook output priority -100; }}; add rule ip clones output {redirect}")
    assert rig.await_clones(4, seconds=30)
    assert until(lambda: rig.tell("user", "remove", "leaver") == 0, 60)

    def read():
        return rig.ask(0, "PAWL.GET", "key", seconds=20)

    assert (before := read()) == [1, "as it should be"], before
    rig.kill(COPY)
    rig.forget_clones()
    rig.mend()
    has_landed = until(lambda: read() == [2, LATE], 15)
    assert CONTROL or "must start afresh" in rig.log("node-4"), "the first copy never came back"
    say(f"after the command: {short(before)}; once the first copy is back: {short(read())}")
    return has_landed


main(scenario)
