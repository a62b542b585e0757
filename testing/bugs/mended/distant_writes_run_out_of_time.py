"""Every request had 1.8 s, so with over 240 ms between the sites a write through the proxy ended `UNCERTAIN`.

Relays add 400 ms, or --round-trip=MS, to every round trip between eight nodes and a proxy, and the plan states that.
The cluster must open, write and read. In the control nothing is added. With --unstated the plan says nothing, and the bug shows.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Client, flag, ip, main, option, say, until

PROXY, PORT = 50, 6000


def write_and_read(key: str) -> list[object]:
    """Gives the replies that were not the expected ones."""
    client, wrong = Client(socket.create_connection((ip(PROXY), PORT), 10)), []
    for version in (1, 2):
        value = f"value {version}"
        steps = [(("PAWL.SET", key, version, value), "OK"), (("GET", key), value), (("SET", f"plain {key}", value), "OK")]
        wrong += [(words[0], reply) for words, expected in steps if (reply := client(*words)) != expected]
    return wrong


def scenario(rig) -> bool:
    round_trip = 0 if CONTROL else int(option("round-trip", 400))
    relays = rig.relay([*range(8), PROXY], range(8))
    relays.round_trip = round_trip / 1000
    rig.form("abcabcab", shards=8, flags=[] if flag("unstated") else ["--round-trip-ms", round_trip])
    rig.remote_proxy(PROXY, PORT)
    probe = Client(socket.create_connection((ip(PROXY), PORT), 10))
    assert until(lambda: probe("GET", "nothing") is None, 20), "the proxy reads nothing"
    began = time.monotonic()
    with ThreadPoolExecutor(20) as pool:
        wrong = [it for replies in pool.map(write_and_read, map(str, range(20))) for it in replies]
    say(f"{len(wrong)} of 120 requests failed, in {time.monotonic() - began:.1f} s:", *wrong[:3])
    return bool(wrong)


main(scenario)
