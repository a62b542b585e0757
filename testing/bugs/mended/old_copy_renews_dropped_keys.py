"""`certificate --install` from a copy made at step 2 of a rotation installs certificates for dropped keys. No node can then restart.

In the control the renewal is made from the newest folder. With --rsync the nodes keep a leftover next-certificate.pem.
"""

import time

from keyrig import copy, deliver, restarts, root, sign, through
from rig import CONTROL, main, say, until


def days_left(rig):
    return round((rig.metrics(0).get("pawl_certificate_expiry_timestamp_seconds", 0) - time.time()) / 86400)


def scenario(rig):
    rig.form()
    rig.put(0, "k", 1, "v")
    for first in (True, False):
        through(rig, *(["--authority", root(rig)] if first else []))
        rig.must("certificate", "--install", *sign(rig, rig.dir, "next-certificate.csr", 90))
        deliver(rig, rig.dir, "next-certificate.pem")
        second = None if first else copy(rig)
        through(rig, "--finish")
    desk = rig.dir if CONTROL else second
    if rig.tell("certificate", "--install", *sign(rig, desk, "certificate.csr", 200), dir=desk):
        return CONTROL
    deliver(rig, desk, "certificate.pem")
    is_renewed = until(lambda: days_left(rig) == 200, 20)
    say("days left:", days_left(rig))
    return not (restarts(rig, 0) and is_renewed)


main(scenario)
