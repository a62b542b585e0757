"""Under a company's authority, a node cannot start if the last enclave.json of a rotation comes before its certificate.

The manual never has next-certificate.pem copied. With --control the authority is the cluster's own.
"""

from keyrig import deliver, restarts, root, sign, through
from rig import CONTROL, main


def scenario(rig):
    rig.form()
    through(rig, *([] if CONTROL else ["--authority", root(rig)]))
    if not CONTROL:
        rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    assert rig.pawl("rotate-keys", "--finish", "--yes")[0] == 3
    deliver(rig, rig.dir, "enclave.json", [2])
    return not restarts(rig, 2)


main(scenario)
