"""A scan fails because one bucket's keys take more than 1.8 s to reach the node that lists them.

Each node takes in 10 Mbit/s, and each bucket has about 1,000 keys of 490 bytes. In the control no link is narrowed.
Then the scans are made again while a node catches up on 20,000 keys, which fills its link.
"""

import time

from rig import CONTROL, Error, main, option, say, sh, until


def is_at_rest(rig):
    before = [rig.bytes_into(node) for node in rig.nodes]
    time.sleep(3)
    return all(rig.bytes_into(node) - count < 200_000 for node, count in zip(rig.nodes, before))


def scenario(rig):
    rig.form()
    rig.load(option("keys", 256_000), 1, prefix="k" * 484)
    assert until(lambda: is_at_rest(rig), 60), "the nodes are still catching up on the import"
    failures = failed_scans(rig, "first")
    if not CONTROL:
        for node in rig.nodes:
            sh("tc", "qdisc", "delete", "dev", f"m{node}", "root")
    rig.pause(0)
    rig.load(option("missed", 20_000), 1, prefix="j" * 484)
    rig.wake(0)
    return failures + failed_scans(rig, "second") > 0


def failed_scans(rig, proxy):
    if not CONTROL:
        for node in rig.nodes:
            rig.narrow(node, option("megabits", 10))
    failures = 0
    for name, client in ("node", rig.client(0)), ("proxy", rig.proxy(proxy)[1]):
        client.sock.settimeout(100)
        time.sleep(1)
        began = time.monotonic()
        reply = client("PAWL.SCAN", 0)
        failures += isinstance(reply, Error)
        say(name, f"{time.monotonic() - began:.1f} s:", reply if isinstance(reply, Error) else (reply[0], len(reply[1])))
    return failures


main(scenario)
