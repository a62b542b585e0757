"""`rotate-keys --finish` hands out a certificate that lacks a name which another copy added in mid-rotation.

Ann runs the whole rotation. Meanwhile Bob, from the copy that step 2 gave him, adds a name to node 2's certificate.
Ann's --finish refuses, she takes over, and it then takes the name away. With --control Ann adds the name.
"""

from keyrig import await_certificate, copy, deliver, is_trusted, through
from rig import CONTROL, ip, main, say


def scenario(rig):
    rig.form()
    through(rig)
    bob = rig.dir if CONTROL else copy(rig)
    assert rig.tell("certificate", "--node", 2, "--host", ip(2), "--host", "db2.example.net", dir=bob) == 0
    deliver(rig, bob, nodes=[2])
    await_certificate(bob, 2)
    assert is_trusted(rig, 2, "db2.example.net")
    code, text = rig.pawl("rotate-keys", "--finish", "--yes")
    say(f"exit {code}:", text[-330:])
    if "is behind" in text:
        through(rig, "--accept-old-folder")
    through(rig, "--finish")
    await_certificate(rig.dir, 2)
    return not is_trusted(rig, 2, "db2.example.net")


main(scenario)
