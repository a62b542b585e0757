"""A healthy default cluster of nine nodes, 100 ms apart, fails writes that have no rival.

Each write is of a new key, through a proxy. In the control the plan is --clone-safe, so no answer waits for a check.
"""

import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Client, Error, Rig, ip, main, say, until

PROXY, PORTS, ROUND_TRIP = 20, range(6000, 6006), 0.1
WRITES = [("SET", "v"), ("HSET", "f", "v"), ("SETNX", "v"), ("PAWL.SET", "1", "v")] * 2


def connect(port: int) -> Client:
    return Client(socket.create_connection((ip(PROXY), port), 30))


def write(port: int, turn: int) -> list[str]:
    client = connect(port)
    replies = [client(verb, f"key{port}:{turn}:{number}", *rest) for number, (verb, *rest) in enumerate(WRITES)]
    return [it.split()[0] if isinstance(it, Error) else "ok" for it in replies]


def has_a_failure(turn: int) -> bool:
    time.sleep(6)
    with ThreadPoolExecutor(len(PORTS)) as pool:
        tally = Counter(word for words in pool.map(lambda port: write(port, turn), PORTS) for word in words)
    say(dict(tally))
    return set(tally) != {"ok"}


def scenario(rig: Rig) -> bool:
    relays = rig.relay([*range(9), PROXY], range(9))
    rig.form("abcabcabc", shards=64, flags=["--clone-safe"] * CONTROL)
    for port in PORTS:
        rig.remote_proxy(PROXY, port)
        assert until(lambda port=port: connect(port)("SET", "warm", "up") == "OK", 20)
    relays.round_trip = ROUND_TRIP
    return any(map(has_a_failure, range(2)))


main(scenario)
