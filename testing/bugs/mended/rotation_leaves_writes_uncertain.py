"""`user rotate --finish` left a proxy's writes UNCERTAIN, since nodes hung up on those that were on their way.

The proxy is 20 ms from the nodes. The control does not finish the rotation.
"""

import collections
import socket
import threading
import time

from rig import CONTROL, Client, Error, Rig, ip, main, say, until

PROXY, PORT, WRITERS = 50, 6000, 16


def scenario(rig: Rig) -> bool:
    rig.form(shards=8)
    rig.machine(PROXY)
    rig.relay([PROXY], rig.nodes).round_trip = 0.02
    rig.remote_proxy(PROXY, PORT)
    replies: list[str] = []

    def write(number: int) -> None:
        client = Client(socket.create_connection((ip(PROXY), PORT), 30))
        while "BROKEN" not in replies[-1:]:
            reply = client("HSET", f"hash{number}", "field", len(replies))
            replies.append(reply.split()[0] if isinstance(reply, Error) else "ok")

    def goes_on() -> bool:
        before = replies.count("ok")
        return bool(until(lambda: replies.count("ok") > before + 20 * WRITERS, 8))

    for number in range(WRITERS):
        threading.Thread(target=write, args=[number], daemon=True).start()
        time.sleep(0.003)
    assert goes_on(), "the proxy writes nothing"
    for _ in range(1 if CONTROL else 3):
        rig.must("user", "rotate", "writer")
        if not CONTROL:
            rig.must("user", "rotate", "writer", "--finish")
        assert goes_on(), "the proxy did not take up the new password"
    say(dict(collections.Counter(replies)))
    return "UNCERTAIN" in replies


main(scenario)
