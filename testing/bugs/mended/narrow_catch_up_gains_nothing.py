"""A catch-up over a link of 2 Mbit/s must not fill the link and gain almost nothing. In the control the link has 8 Mbit/s.

Node 4 misses the settles of some records that it has stored, and then 40 MB.
Afterwards one client deletes or rewrites 20 keys a second, of a hundred small ones.
"""

import time

from rig import CONTROL, main, option, say, until


def scenario(rig):
    rig.form()
    rig.narrow(4, option("mbit", 8.0 if CONTROL else 2.0))
    client = rig.client(0, timeout=20)
    for first in range(0, 20000, 500):
        assert set(client.many([("SET", f"k{it}", "v" * 2000) for it in range(first, first + 500)])) == {"OK"}
        if first == 0:
            time.sleep(1)
            rig.cut([4], range(4))
    rig.mend()
    clients, marks = [rig.client(it) for it in range(4)], []
    for seconds in (10, 25 if CONTROL else 45):
        for it in range(20 * seconds):
            key = f"hot{it // 2 % 100}"
            clients[it % 4](*(("DEL", key) if it % 2 else ("SET", key, it, "NX")))
            time.sleep(0.05)
        metrics = until(lambda: rig.metrics(4), 60)
        marks.append((2000 * metrics["pawl_registers"], rig.bytes_into(4)))
    gained, carried = (b - a for a, b in zip(*marks, strict=True))
    say(f"gained {gained / 1e6:.1f} MB of {carried / 1e6:.1f} carried; peers lost:", rig.log("node-4").count("a peer is unreachable"))
    return gained < carried / 4


main(scenario)
