"""`PAWL.SCAN` at its default count fails on a shard of many long keys, and holds up the node's other requests.

One merchant has --count registers, with keys of 490 bytes. Two clients scan them through node 0, and then one through a
proxy. Meanwhile another reads through node 0. In the control there are 1,000.
"""

import threading
import time

from rig import CONTROL, Error, main, option, say

COUNT = 1000 if CONTROL else option("count", 300_000)


def scenario(rig):
    rig.form(shards=4)
    rig.load(COUNT, 1, prefix="m:{acme}:" + "k" * 470)
    rig.put(0, "other", 1, "one")
    faults, (_, proxy) = [], rig.proxy("proxy")
    proxy.sock.settimeout(20)

    def scan(client):
        began, cursor, keys, calls = time.monotonic(), None, 0, 0
        while cursor != "0":
            reply = client("PAWL.SCAN", cursor or 0, "MATCH", "m:{acme}:*")
            if isinstance(reply, Error):
                return faults.append(reply)
            cursor, keys, calls = reply[0], keys + len(reply[1]), calls + 1
        say(f"{keys} keys in {calls} calls and {time.monotonic() - began:.1f} s")
        assert keys == COUNT, faults.append(keys)

    reader = rig.client(0)
    for clients in [rig.client(0, timeout=20) for _ in range(2)], [proxy]:
        threads, slowest = [threading.Thread(target=scan, args=[it], daemon=True) for it in clients], 0
        [it.start() for it in threads]
        while any(it.is_alive() for it in threads):
            began = time.monotonic()
            if (reply := reader("GET", "other")) != "one":
                faults.append(reply)
            slowest = max(slowest, time.monotonic() - began)
            time.sleep(0.01)
        say(f"the slowest read took {slowest:.2f} s")
    say("faults:", faults[:5])
    return bool(faults)


main(scenario)
