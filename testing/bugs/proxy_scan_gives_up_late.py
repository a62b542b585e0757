"""A proxy gives up on a request within 2 s of beginning it. Here every node is frozen, and the requests are SCAN and DBSIZE.

The control sends a GET in the place of each.
"""

import time

from rig import CONTROL, main, say, until

PROMISED, SLACK = 2, 0.5


def scenario(rig):
    rig.form(shards=20)
    _, client = rig.proxy("proxy")
    client.sock.settimeout(40)
    assert until(lambda: client("SET", "key", "value") == "OK", 10)
    rig.pause(*rig.nodes)
    commands = [["GET", f"key{it}"] for it in range(4)] if CONTROL else [["SCAN", 0], ["PAWL.SCAN", 0], ["DBSIZE"], ["SCAN", 0]]
    commands.append(["SET", "key", "later"])
    times = [began := time.monotonic()]
    client.sock.sendall(b"".join(client.pack(*it) for it in commands))
    for words in commands:
        reply = client.reply()
        times.append(time.monotonic())
        say(f"{words[0]} after {times[-1] - began:.2f} s: {reply}")
    # Each begins when the one before has ended. A stall of this machine would not make three of them late.
    return sum(after - before > PROMISED + SLACK for before, after in zip(times, times[1:], strict=False)) >= 3


main(scenario, 100)
