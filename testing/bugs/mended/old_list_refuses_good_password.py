"""A node that has just been cut off says WRONGPASS to a password that was made since, while the others serve.

It is frozen meanwhile, so that it has had no time to notice the cut. In the control it is given that time.
"""

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form()
    client = rig.client(0, timeout=30)
    rig.pause(0)
    rig.cut([0], [1, 2, 3, 4])
    # The operator does not reach it either.
    rig.rule(f"ip daddr {ip(0)} tcp dport 7001 reject with tcp reset")
    rig.must("user", "add", "newcomer", "--role", "reader")
    rig.client(4, "newcomer", timeout=30).close()
    if CONTROL:
        rig.wake(0)
        assert until(lambda: rig.metrics(0) and not rig.ready(0), 30)
    client.send("AUTH", "newcomer", (rig.dir / "clients/newcomer.password").read_text().strip())
    rig.wake(0)
    reply = client.reply()
    say(f"a stock client is told {reply!r}")
    return reply.startswith("WRONGPASS")


main(scenario)
