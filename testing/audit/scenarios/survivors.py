"""An outage catches writes in flight, but spares the node that coordinates them. No register may stay unreadable."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from client import Client, Request
from layouts import REPLICAS
from recorder import FAMILIES, Workload
from trial import scenario

GIVES_UP = 2.5  # A coordinator waits 1.8 s for silent replicas, and only then retracts.
WRITERS = 8


@scenario("An outage that spares the writer's node leaves its registers readable", "w4 w3")
def surviving_writer(trial, host):
    """The writer's node holds a replica, which decides its rounds."""
    outages(trial, host, *trial.pick(1))


@scenario("The same holds if that node has no replica", "w4 w3", spare=1)
def outside_writer(trial, host):
    """The writer's node holds no replica, so only its retraction can free a register."""
    outages(trial, host, host.add(like=0))


def outages(trial, host, writer):
    groups = [[trial.key(f"sole{group}", family) for family in FAMILIES] for group in range(WRITERS)]
    keys = [key for group in groups for key in group]
    for turn, fault in enumerate([host.kill, host.pause] * 2):
        victims = trial.pick(trial.layout.write_quorum - 1, [node for node in REPLICAS if node != writer])
        host.slow(host.nodes, host.nodes, 0.005)  # So that writes spend much of their time being confirmed.
        with writing(trial.folder, writer, groups, turn):
            time.sleep(1)
            fault(victims)
            deadline = time.monotonic() + GIVES_UP
            survivors = [node for node in host.nodes if node not in victims]
            early = unreadable(trial.folder, survivors, keys)
            time.sleep(max(0, deadline - time.monotonic()))
            late = unreadable(trial.folder, survivors, keys)
        trial.folder.note(f"of {len(survivors) * len(keys)} reads, {early} were refused at once and {late} later")
        trial.expect(late == 0, f"a surviving writer's registers can be read, but {late} reads were refused")
        if fault == host.kill:
            host.spoil(victims, "old")
            host.start(victims)
        trial.heal()


@contextmanager
def writing(folder, node, groups, turn):
    done = threading.Event()

    def write(number, keys):
        with closing(Client(folder, f"sole{turn}.{number}", node)) as client:
            workload = Workload(client)
            while not done.is_set():
                client.send(*map(workload.write, keys))

    with ThreadPoolExecutor(len(groups)) as pool:
        threads = [pool.submit(write, *group) for group in enumerate(groups)]
        try:
            yield
        finally:
            done.set()
    for thread in threads:
        thread.result()


def unreadable(folder, nodes, keys):
    def read(node):
        with closing(Client(folder, f"survivor{node}", node)) as client:
            return len(keys) - sum(op.answered for op in client.send(*(Request("PAWL.GET", [key]) for key in keys)))

    with ThreadPoolExecutor(len(nodes)) as pool:
        return sum(pool.map(read, nodes))
