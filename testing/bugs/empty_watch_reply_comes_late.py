"""At a proxy, a watch's empty reply comes over 0.3 s after its timeout of a second, if nodes have only just been paused.

The proxy asks each of the two paused nodes in turn, and waits for it. In the control none is paused.
"""

import time

from rig import CONTROL, main, say, until


def is_late(rig, name):
    process, client = rig.proxy(name)
    assert until(lambda: client("SET", "key", "value") == "OK", 20)
    [[key, cursor, *_]] = until(lambda: isinstance(it := client("PAWL.WATCH", 1000, "key", 0), list) and it, 20)
    time.sleep(2)
    began = time.monotonic()
    client.send("PAWL.WATCH", 1000, key, cursor)
    # The pause must come in about the last 0.2 s of the timeout. This is the middle of that, so a late wake-up does not miss it.
    time.sleep(0.9)
    rig.pause(*([] if CONTROL else [0, 1]))
    reply, late = client.reply(), time.monotonic() - began - 1
    rig.wake(0, 1)
    process.kill()
    say(f"{reply} came {late:.2f} s late")
    return reply == [] and late > 0.3


def scenario(rig):
    rig.form()
    return any(is_late(rig, f"proxy{attempt}") for attempt in range(10))


main(scenario)
