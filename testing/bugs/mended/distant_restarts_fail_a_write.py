"""A rolling restart by the runbook fails writes that have no rival, if one node is 90 ms from the others.

The writes are sent to that node, and to a proxy. The control waits 3 s after each restart.
"""

import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from rig import CONTROL, Error, ips, main, say, sh, until

NEAR = [1, 2, 3, 4]
WRITES = [lambda it: ("PAWL.SET", it, "value"), lambda it: ("SET", it), lambda it: ("HSET", "field", it)]


def scenario(rig):
    rig.relay(range(5), range(5)).round_trip = 0.09
    sh("nft", f"insert rule ip far prerouting ip saddr {ips(NEAR)} ip daddr {ips(NEAR)} accept")
    rig.form()
    clients = [rig.client(0) for _ in WRITES] + [rig.proxy(f"proxy{it}")[1] for it, _ in enumerate(WRITES)]
    for client in clients:
        assert until(lambda client=client: client("SET", "warm", "up") == "OK", 20)
    done = threading.Event()

    def write(index):
        tally, numbers = Counter(), count(1)
        while not done.wait(0.02):
            verb, *rest = WRITES[index % len(WRITES)](next(numbers))
            reply = clients[index](verb, f"key{index}", *rest)
            tally[f"{reply.split()[0]} for client {index}" if isinstance(reply, Error) else "ok"] += 1
        return tally

    with ThreadPoolExecutor(len(clients)) as pool:
        tallies = pool.map(write, range(len(clients)))
        try:
            for node in NEAR * 3:
                assert until(lambda node=node: rig.pawl("status", f"--can-stop={node}")[0] == 0, 30, 0.005)
                rig.kill(node, how=signal.SIGTERM)
                rig.start(node)
                assert until(lambda node=node: rig.ready(node, "/readyz/disk"), 30, 0.005)
                time.sleep(3 * CONTROL)
        finally:
            done.set()
    say(dict(tally := sum(tallies, Counter())))
    return set(tally) != {"ok"}


main(scenario)
