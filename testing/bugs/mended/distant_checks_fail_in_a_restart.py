"""A rolling restart by the runbook fails writes that have no rival, on nine nodes that are 75 ms apart.

The plan is the default, so each answer waits for a check. The writes are of new keys, through proxies. The control restarts nothing.
"""

import signal
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count, cycle, islice

from rig import CONTROL, Client, Error, ip, main, say, until

PROXY, PORTS = 20, range(6000, 6003)
WRITES = [("SET", "v"), ("HSET", "f", "v"), ("SETNX", "v"), ("PAWL.SET", "1", "v")]


def scenario(rig, round_trip=0.075, writer_count=9, restarts=5, shards=16):
    rig.relay([*range(9), PROXY], range(9)).round_trip = round_trip
    rig.form("abcabcabc", shards=shards)
    for port in PORTS:
        rig.remote_proxy(PROXY, port)
    time.sleep(4)
    done, replies = threading.Event(), []

    def write(index):
        client = Client(socket.create_connection((ip(PROXY), PORTS[index % len(PORTS)]), 30))
        for number in count(index):
            if done.is_set():
                return
            verb, *rest = WRITES[number % len(WRITES)]
            reply = client(verb, f"key{index}:{number}", *rest)
            replies.append(f"{verb}: {reply.split()[0]}" if isinstance(reply, Error) else "ok")

    with ThreadPoolExecutor(writer_count) as pool:
        writers = pool.map(write, range(writer_count))
        try:
            time.sleep(3 + 20 * CONTROL)
            for node in [] if CONTROL else islice(cycle(rig.nodes), restarts):
                if set(replies) - {"ok"}:
                    break
                assert until(lambda node=node: rig.pawl("status", f"--can-stop={node}")[0] == 0, 30)
                rig.kill(node, how=signal.SIGTERM)
                rig.start(node)
                assert until(lambda node=node: rig.ready(node, "/readyz/disk"), 30)
        finally:
            done.set()
        list(writers)
    say(dict(Counter(replies)))
    return set(replies) != {"ok"}


if __name__ == "__main__":
    main(scenario)
