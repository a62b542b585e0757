"""An HSET that one node forwards to another, which is paused, must not replace its client's next HSET.

Node 0 hears only nodes 1 and 2, so it forwards its writes to one of them. That one is paused, and its link is then
reset, so the client gets its error at once, and writes again at the other. In the control no node is paused.
"""

import time

from rig import CONTROL, Error, ip, main, say, until


def write(client, key, value):
    assert until(lambda: not isinstance(client("HSET", key, "field", value), Error), 30, 0.01), f"cannot write {key}"


def is_replaced(rig, peer):
    key, client, other = f"key{peer}", rig.client(0), rig.client(0)
    write(client, key, "first")
    rig.rule(f"ip saddr {ip(0)} ip daddr {ip(peer)} ip length > 1400 meta l4proto tcp reject with tcp reset")
    if not CONTROL:
        rig.pause(peer)
    client.send("HSET", key, "field", "held")
    time.sleep(0.01)
    other.send("HSET", "other", "field", "long enough to meet the reset" * 100)
    reply = client.reply()
    write(rig.client(3 - peer), key, "next")
    rig.mend()
    rig.cut([0], [3, 4])
    rig.wake(peer)
    time.sleep(3)
    found = rig.ask(4, "HGET", key, "field", seconds=20)
    say(f"with node {peer} paused the HSET got {reply!r}, and the field ends as {found!r}")
    assert found in ("held", "next"), found
    return found == "held"


def scenario(rig):
    rig.form()
    rig.cut([0], [3, 4])
    return any(is_replaced(rig, peer) for peer in (1, 2))


main(scenario)
