"""A proxy whose password file had since been mended reported an outage as NOPERM.

Its old password is revoked, the nodes then go down, and it is given the new password. In the control it gets that first.
"""

import shutil
import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    operator, app = rig.dir, rig.root / "app"
    shutil.copytree(operator / "clients", app / "clients")
    rig.dir = app
    _, proxy = rig.proxy("proxy", "--user=reader")
    rig.dir = operator
    assert until(lambda: proxy("GET", "key") is None, 10)
    def deliver():
        return shutil.copy(operator / "clients/reader.password", app / "clients")
    rig.must("user", "rotate", "reader")
    if CONTROL:
        deliver()
    rig.must("user", "rotate", "reader", "--finish")
    say("after the revocation:", proxy("GET", "key"))
    rig.kill(*rig.nodes)
    deliver()
    end = time.monotonic() + 10
    while time.monotonic() < end:
        reply = proxy("GET", "key")
        time.sleep(0.2)
    say("10 s after it got the good password:", reply)
    return reply.startswith("NOPERM")


main(scenario)
