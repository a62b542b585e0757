"""A renewal from a second copy of the folder takes a name off a node's certificate, and nothing refuses or warns.

The authority is a company's. Ann adds a name to node 2. Bob later renews as the manual says, from his old certificate.csr.
With --control his copy is made after her change.
"""

from keyrig import await_certificate, copy, deliver, is_trusted, root, sign, through
from rig import CONTROL, ip, main


def renew(rig, dir, days):
    if rig.tell("certificate", "--install", sign(rig, dir, "certificate.csr", days)[2], dir=dir) == 0:
        deliver(rig, dir, "certificate.pem", [2])
        await_certificate(dir, 2)
    return is_trusted(rig, 2, "db2.example.net")


def scenario(rig):
    rig.form()
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    bob = None if CONTROL else copy(rig)
    rig.must("certificate", "--node", 2, "--host", ip(2), "--host", "db2.example.net")
    assert renew(rig, rig.dir, 91)
    bob = bob or copy(rig)
    if not renew(rig, bob, 92):
        return True
    # The remedy works, and a folder that knows the name may drop it.
    through(rig, "--accept-old-folder", dir=bob)
    if not renew(rig, bob, 93):
        return True
    rig.must("certificate", "--node", 2, "--drop-name", "db2.example.net", dir=bob)
    assert not renew(rig, bob, 94)
    return False


main(scenario)
