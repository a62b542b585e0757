"""More connections and deeper pipelines than a node will take."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from itertools import product

from client import Client, Request
from host import wait_until
from recorder import Workload
from trial import scenario

CLIENTS = 300  # Over 128 for each of a node's two workers.
KEYS, DEPTH, KEPT = 4, 48, 16
STRANGERS = 200  # For each peer port, which allows 128 handshakes at once.


@scenario("Overload is shed, and silent strangers keep no peer out", "w4 w3")
def floods(trial, host):
    """One node gets deep pipelines over slow links. Then it restarts while strangers crowd the other peer ports."""
    [node] = trial.pick(1)
    together = threading.Barrier(CLIENTS, action=lambda: host.slow(host.nodes, [node], 0.05), timeout=60)
    with ThreadPoolExecutor(CLIENTS) as pool:
        shed = sum(pool.map(lambda number: deep_pipeline(trial, node, number, together), range(CLIENTS)))
    trial.folder.note(f"{shed} of {CLIENTS} pipelines were shed")
    trial.expect(shed > 0, "an overloaded node sheds deep pipelines")
    trial.heal()

    with ExitStack() as strangers:
        for _, witness in product(range(STRANGERS), host.others([node])):
            with suppress(OSError):
                strangers.enter_context(socket.create_connection(("127.0.0.1", host.addresses[witness][1] + 1), 1))
        host.restart([node], "old")
        trial.expect(wait_until(lambda: host.ready(node), 3), "silent strangers keep no peer out")
    trial.heal()


def deep_pipeline(trial, node, number, together):
    """Whether it was shed, and did not just time out. A refused write that took effect shows in the reads after it."""
    with closing(Client(trial.folder, f"deep{number}", node)) as client:
        keys = [f"{client.target['prefix']}:{{deep{number}.{index % KEYS}}}:kept" for index in range(DEPTH)]
        reads = [Request("GET", [key]) for key in keys[:KEYS]]
        client.send(*reads)
        together.wait()
        ops = client.send(*map(Workload(client).write, keys))
        client.send(*reads)
    return all(op.outcome == "ok" for op in ops[:KEPT]) and any(op.outcome == "TRYAGAIN" for op in ops[KEPT:])
