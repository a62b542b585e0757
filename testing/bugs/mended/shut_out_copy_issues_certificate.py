"""`certificate --node` from a copy that a whole rotation has shut out exits 0, and its file stops the node's next start.

In the control it is run from the newest folder. With --midway the rotation has not been finished.
"""

import subprocess

from keyrig import copy, deliver, restarts, through
from rig import CONTROL, flag, ip, main, say, until


def scenario(rig):
    rig.form()
    second = copy(rig)
    through(rig)
    if not flag("midway"):
        through(rig, "--finish")
    desk = rig.dir if CONTROL else second
    rig.tell("status", dir=desk)
    if rig.tell("certificate", "--node", 2, "--host", ip(2), "--host", "db2.example", dir=desk):
        return CONTROL
    deliver(rig, desk, "certificate.pem", [2])
    checks = ["-CAfile", rig.dir / "clients/ca.pem", "-verify_hostname", "db2.example", "-verify_return_error"]
    client = ["openssl", "s_client", "-connect", f"{ip(2)}:7006", *checks]
    works = until(lambda: subprocess.run(client, input=b"", capture_output=True).returncode == 0, 20, 0.3)
    say("the new name works:", works)
    return not (restarts(rig, 2) and works)


main(scenario)
