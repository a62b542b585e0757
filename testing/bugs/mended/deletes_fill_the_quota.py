"""Deletes of keys that had never been written put an empty cluster at its memory quota, for good.

One node is away while the others forget the tombstones, and must not bring back the value that it missed the delete of.
In the control there are too few deletes to reach the quota.
"""

from rig import CONTROL, Rig, main, say, until


def stays_full(rig: Rig) -> bool:
    rig.form()
    for node in rig.nodes:
        rig.kill(node)
        rig.start(node, flags=["--max-memory", "8"])
        assert rig.await_ready(node)
    assert rig.ask(0, "SET", "missed", "value", seconds=10) == "OK"
    assert until(lambda: rig.metrics(4).get("pawl_registers") == 1, 15)
    rig.kill(4)

    client = rig.client(0)
    assert rig.ask(0, "DEL", "missed", seconds=10) == 1
    for first in range(0, 200 if CONTROL else 40_000, 200):
        assert (reply := client("DEL", *(f"{first + index:0400}" for index in range(200)))) == 0, reply
    used = rig.metrics(0)["pawl_memory_used_bytes"]
    reply = "" if CONTROL else client("SET", "more", "value")
    say(f"{used:.0f} bytes are used, and a SET gets", reply)
    assert used < 9 << 20
    assert CONTROL or str(reply).startswith("OOM")

    is_empty = until(lambda: all(rig.metrics(node).get("pawl_registers") == 0 for node in range(4)), 120, pause=1)
    rig.start(4)
    assert rig.await_ready(4)
    replies = [rig.ask(4, "GET", "missed", seconds=10), rig.ask(4, "SET", "first", "value", seconds=10)]
    say("GET and SET then get", replies)
    return not is_empty or replies != [None, "OK"]


if __name__ == "__main__":
    main(stays_full)
