"""After a rotation has ended under a company's authority, another copy's --finish has the first one's certificates handed out.

Bob's copy is from before Ann changed the authority. His --finish must not go on. Ann finishes.
Bob runs his command again, and does what it says. With --control he runs it only after she has finished.
"""

from keyrig import await_certificate, copy, deliver, is_trusted, root, sign, through
from rig import CONTROL, ip, main, say


def scenario(rig):
    rig.form()
    through(rig)
    bob = copy(rig)
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    assert CONTROL or rig.tell("rotate-keys", "--finish", "--yes", dir=bob) == 1
    through(rig, "--finish")
    assert is_trusted(rig, 2, ip(2))
    code, text = rig.pawl("rotate-keys", "--finish", "--yes", dir=bob)
    say(f"exit {code}:", text[-400:])
    if code == 3:
        deliver(rig, bob)
        await_certificate(bob, 2)
        rig.tell("rotate-keys", "--finish", "--yes", dir=bob)
    return not is_trusted(rig, 2, ip(2))


main(scenario)
