"""A scan fails because one bucket's keys take more than 1.8 s to reach the node that lists them.

Each node takes in 10 Mbit/s, and each bucket has about 1,000 keys of 490 bytes. In the control no link is narrowed.
"""

import time

from rig import CONTROL, Error, main, option, say


def scenario(rig):
    rig.form()
    rig.load(option("keys", 256_000), 1, prefix="k" * 484)
    if not CONTROL:
        for node in rig.nodes:
            rig.narrow(node, option("megabits", 10))
    failures = 0
    for name, client in ("node", rig.client(0)), ("proxy", rig.proxy("proxy")[1]):
        client.sock.settimeout(100)
        time.sleep(1)
        began = time.monotonic()
        reply = client("PAWL.SCAN", 0)
        failures += isinstance(reply, Error)
        say(name, f"{time.monotonic() - began:.1f} s:", reply if isinstance(reply, Error) else (reply[0], len(reply[1])))
    return failures > 0


main(scenario)
