"""A zone or a node fails as the main phase begins, and comes back. See `Case.event`."""

import contextlib
import os
import re
import shutil
import signal
import time

import size
from meter import sleep_until

ZONE = range(0, size.NODES, 3)
OUTAGE_S = 10
# What is left of the main phase, at least, to watch the return in.
RETURN_S = 15


@contextlib.contextmanager
def frozen(rig, with_old_disks):
    nodes = rig.nodes
    disks = rig.folder / "disks"
    for node in ZONE:
        (disks / f"next-{node}").mkdir(parents=True)
        if with_old_disks:
            _copy_disk(nodes.state(node), disks / f"next-{node}")

    def freeze():
        for node in ZONE:
            nodes.processes[node].send_signal(signal.SIGSTOP)

    def restart():
        nodes.kill(*ZONE)
        for node in ZONE:
            nodes.state(node).rename(disks / f"last-{node}")
            (disks / f"next-{node}").rename(nodes.state(node))
        nodes.start(*ZONE)

    yield lambda main: _outage(rig, main, ZONE, freeze, OUTAGE_S, restart)
    shutil.rmtree(disks)


@contextlib.contextmanager
def silent(rig):
    def silence():
        ports = [rig.nodes.port(node, offset) for node in ZONE for offset in range(3)]
        rig.network.silence(ZONE, ports)

    yield lambda main: _outage(rig, main, ZONE, silence, OUTAGE_S, rig.network.heal)


@contextlib.contextmanager
def cut(rig):
    def partition():
        others = [node for node in rig.nodes.nodes if node not in ZONE]
        rig.network.cut(ZONE, others, peer_port=lambda node: rig.nodes.port(node, 1))

    yield lambda main: _outage(rig, main, ZONE, partition, OUTAGE_S, rig.network.heal)


@contextlib.contextmanager
def slow(rig, packets):
    def limit(packets):
        return lambda: rig.network.limit(packets, [0])

    begin, end = limit(packets // 4), limit(packets)
    yield lambda main: _outage(rig, main, [0], begin, main.seconds - RETURN_S, end)


@contextlib.contextmanager
def flapping(rig):
    """The node loses all its packets in every other second."""

    def silence():
        rig.network.silence([0], [rig.nodes.port(0, offset) for offset in range(3)])

    def act(main):
        def flap():
            for second in range(0, OUTAGE_S, 2):
                silence()
                sleep_until(main.start + second + 1)
                rig.network.heal()
                sleep_until(main.start + second + 2)
            silence()

        return _outage(rig, main, [0], flap, OUTAGE_S + 1, rig.network.heal)

    yield act


def _outage(rig, main, hit, begin, seconds, end):
    """A node that is ready may still be shunned, so it *serves* once it has half its reads back."""
    _, usual_reads_per_s = next(_watch(rig.nodes, hit, 1))
    sleep_until(main.start)
    begin()
    sleep_until(main.start + seconds)
    end()
    returned = time.monotonic()
    found = {"returned_in_second": returned - main.start}
    for is_ready, reads_per_s in _watch(rig.nodes, hit, 0.5):
        after_s = time.monotonic() - returned
        if is_ready:
            found.setdefault("ready_after_s", after_s)
            if reads_per_s >= usual_reads_per_s / 2:
                return found | {"serving_after_s": after_s}
        if time.monotonic() > main.start + main.seconds:
            return found


def _watch(nodes, hit, interval_s):
    """Says after each interval whether all are ready, and how many reads they answer."""

    def total(pages, metric):
        return sum(float(re.search(rf"^{metric} (\S+)", page, re.M)[1]) for page in pages if page)

    reads, since = total(nodes.metrics(hit), "pawl_read_duration_seconds_count"), time.monotonic()
    while True:
        time.sleep(interval_s)
        pages = nodes.metrics(hit)
        before, reads = reads, total(pages, "pawl_read_duration_seconds_count")
        then, since = since, time.monotonic()
        yield total(pages, "pawl_ready") == len(hit), (reads - before) / (since - then)


def _copy_disk(state, copy):
    # The node is running, and may delete a file before its turn comes.
    def copy_unless_gone(source, destination):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy2(source, destination)

    shutil.copytree(state, copy, copy_function=copy_unless_gone, dirs_exist_ok=True)
    # Or the node would have to flush the copy as it starts.
    for path in copy.rglob("*"):
        if path.is_file():
            with open(path) as file:
                os.fsync(file.fileno())
