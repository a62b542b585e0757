"""In mid-rotation, the only copy of the operator's folder is told that it is behind on a name that it has taken off.

The authority is a company's. `certificate --drop-name` asks for two certificates, and the second to be installed is refused.
With --control both are installed at once.
"""

import shutil
import time

from keyrig import await_certificate, deliver, root, sign, through
from rig import CONTROL, ip, main


def scenario(rig):
    rig.form()
    through(rig, "--authority", root(rig))
    rig.must("certificate", "--node", 2, "--host", ip(2), "--host", "db2.example.net")
    rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
    through(rig, "--finish")
    through(rig)
    rig.must("certificate", "--node", 2, "--drop-name", "db2.example.net")
    time.sleep(1)  # Certificates are dated to the second.
    present = shutil.copy(sign(rig, rig.dir, "certificate.csr", 90)[2], rig.root / "present.pem")
    later = sign(rig, rig.dir, "next-certificate.csr", 90)[2]
    if any(rig.tell("certificate", "--install", *it) for it in ([[present, later]] if CONTROL else [[present], [later]])):
        return True
    deliver(rig, rig.dir, "certificate.pem", [2])
    await_certificate(rig.dir, 2)
    return False


main(scenario)
