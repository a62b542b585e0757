"""A proxy's SLOWLOG has no entry for a slow SCAN or DBSIZE, and has two for one DEL of two keys.

The network holds the proxy's packets for 0.1 s during each command. With --control the commands are GET, SET and DEL of one key.
"""

import time

from rig import CONTROL, Error, main, say, until


def scenario(rig):
    rig.form()
    rig.machine(50)
    relays = rig.relay([50], rig.nodes)
    rig.others.append(relays.process)
    client = rig.proxy("proxy", on=rig.machine(50))[1]
    assert until(lambda: client("SET", "one", 1) == "OK", 10)
    relays.round_trip = 0.1
    commands = [("SCAN", 0), ("PAWL.SCAN", 0), ("DBSIZE",), ("DEL", "one", "two")]
    is_wrong = False
    for command in [("GET", "one"), ("SET", "one", 2), ("DEL", "one")] if CONTROL else commands:
        assert client("SLOWLOG", "RESET") == "OK"
        began = time.monotonic()
        reply = client(*command)
        took, entries = time.monotonic() - began, client("SLOWLOG", "GET")
        assert not isinstance(reply, Error) and took > 0.09, reply
        say(f"{command} took {1000 * took:.0f} ms, and has {len(entries)} entries:", [(it[2] // 1000, it[3]) for it in entries])
        is_wrong |= len(entries) != 1
    return is_wrong


main(scenario, seconds=60)
