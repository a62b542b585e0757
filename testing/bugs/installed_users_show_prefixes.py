"""The folder that a new node is installed with shows its host the users' key prefixes.

In the control the user is added after the folder has left the operator's machine.
"""

from rig import CONTROL, ip, main, say, until

PREFIX = "m:{a-secret-merchant}:"


def scenario(rig):
    rig.form()
    add_user = lambda: rig.must("user", "add", "merchant", "--role", "reader", "--prefix", PREFIX)
    if not CONTROL:
        add_user()
    rig.must("add", ip(5), "--rack", "f")
    rig.install(5)
    rig.start(5)
    rig.await_listening(5)
    if CONTROL:
        add_user()
    password = (rig.dir / "clients/merchant.password").read_text().strip()

    def knows_the_user():
        try:
            return rig.client(5, "merchant", password)
        except OSError:
            return None

    assert until(knows_the_user, 30)
    rig.kill(5)
    files = [it for it in (rig.root / "node-5").rglob("*") if it.is_file()]
    telling = [str(it.relative_to(rig.root)) for it in files if PREFIX.encode() in it.read_bytes()]
    say("the prefix is in", telling)
    return bool(telling)


main(scenario)
