"""A copy that missed a change of authority finishes the rotation, and cuts off the clients that have the other copy's ca.pem.

Ann runs step 1, and replaces Bob's copy. She had forgotten --authority, so she runs step 1 again with it, and gives the
clients her ca.pem. Bob runs --finish, and fetches her copy if he is told to.
With --control his copy is made after her change.
"""

from keyrig import copy, deliver, is_trusted, root, sign, through
from rig import CONTROL, ip, main


def scenario(rig):
    rig.form()
    through(rig)
    bob = None if CONTROL else copy(rig)
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    deliver(rig, rig.dir)
    assert is_trusted(rig, 0, ip(0))
    if bob and "is behind" in rig.pawl("rotate-keys", "--finish", "--yes", dir=bob)[1]:
        bob = None
    through(rig, "--finish", dir=bob or copy(rig, "fetched"))
    return not is_trusted(rig, 0, ip(0))


main(scenario)
