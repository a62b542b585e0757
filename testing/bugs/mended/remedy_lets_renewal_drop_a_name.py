"""A second copy of the folder that has done what its refusal said then renews a certificate without a name.

The authority is a company's. Ann adds a name to node 2. Bob's `rotate-keys --forget-disk-keys` refuses, and he takes over.
He later renews from his certificate.csr, to which he had added a name of his own.
With --control his copy is made after her change.
"""

import time

from keyrig import await_certificate, copy, deliver, is_trusted, root, sign, through
from rig import CONTROL, ip, main, say


def renew(rig, dir):
    time.sleep(1)  # Certificates are dated to the second.
    rig.must("certificate", "--install", sign(rig, dir, "certificate.csr", 90)[2], dir=dir)
    deliver(rig, dir, "certificate.pem", [2])
    await_certificate(dir, 2)


def scenario(rig):
    rig.form()
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    bob = None if CONTROL else copy(rig)
    if bob:
        rig.must("certificate", "--node", 2, "--name", "bob.example.net", dir=bob)
    rig.must("certificate", "--node", 2, "--name", "ann.example.net")
    renew(rig, rig.dir)
    if CONTROL:
        bob = copy(rig)
        rig.must("certificate", "--node", 2, "--name", "bob.example.net", dir=bob)
    else:
        say(text := rig.pawl("rotate-keys", "--forget-disk-keys", "--yes", dir=bob)[1])
        assert "is behind" in text
        through(rig, "--accept-old-folder", dir=bob)
    renew(rig, bob)
    return not all(is_trusted(rig, 2, name) for name in (ip(2), "ann.example.net", "bob.example.net"))


main(scenario)
