"""After one node has restarted, every write that changes nothing on a missing key stores a tombstone, however long ago that was.

In the control no node restarts.
"""

import time

from rig import CONTROL, main, say, until


def listed(client):
    """How many keys the cluster holds, deleted ones included."""
    cursor, count = "0", 0
    while True:
        cursor, keys = client("PAWL.SCAN", cursor, "COUNT", 64)
        count += len(keys)
        if cursor == "0":
            return count


def scenario(rig):
    rig.form()
    assert rig.ask(0, "SET", "other", "value", "NX", seconds=10) == "OK"
    if not CONTROL:
        rig.kill(0)
        rig.start(0)
        assert rig.await_ready(0)
    assert rig.ask(0, "DEL", "other", seconds=10) == 1
    client = rig.client(0)
    assert until(lambda: listed(client) == 0, 100, 1), "the tombstone was not forgotten"
    time.sleep(3)
    say("the horizon has passed every reservation")
    assert set(client.many([("DELIFEQ", f"missing{it}", "mine") for it in range(200)])) == {0}
    stored = listed(client)
    say(f"200 DELIFEQs of missing keys stored {stored} tombstones")
    return stored > 0


main(scenario)
