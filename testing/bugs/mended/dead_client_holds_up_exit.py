"""A stopping node must not wait for a client whose machine died with a reply on its way, since it hears no other meanwhile.

The control's client stays up.
"""

import signal
import time

from rig import CONTROL, ip, main, say


def scenario(rig):
    rig.form()
    client = rig.client(0)
    if not CONTROL:
        rig.rule(f"ip saddr {ip(0)} tcp sport 7000 drop")
    client.send("GET", "key")
    time.sleep(0.1)
    if not CONTROL:
        rig.rule(f"ip daddr {ip(0)} tcp dport 7000 drop")
    time.sleep(3)
    rig.kill(0, how=signal.SIGTERM)
    say(rig.log("node-0").splitlines()[-1])
    return "is_drained=true" not in rig.log("node-0")


main(scenario)
