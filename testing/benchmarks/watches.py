#!/usr/bin/env python3
"""Measures watches: how soon a watcher hears, beside etcd, and what a million of them cost.

etcd is reached through its own JSON gateway. Every value that a watcher gets is checked.
"""

import argparse
import base64
import contextlib
import dataclasses
import functools
import http.client
import itertools
import json
import os
import random
import re
import resource
import selectors
import shutil
import socket
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import clusters
import paired
import tools

# By then the nodes have stopped following what nobody watches, and sending hints for it.
FORGETTING_SECONDS = 6
# The customer's load, which has 20 cores.
RATE_FOR_A_CORE = 6_300
KEYS_PER_CONNECTION = 1000
RUNS_IN_A_BLOCK = 6
CHANGE = re.compile(rb"\*4\r\n\$\d+\r\n([^\r]*)\r\n\$16\r\n(\w{16})\r\n:(\d+)\r\n(?:\$-1|\$\d+\r\n([^\r]*))\r\n")


def command(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def connect(port: int) -> socket.socket:
    link = socket.create_connection(("127.0.0.1", port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


class PawlWatcher:
    timeout_ms = 10_000

    def __init__(self, port: int, keys: list[bytes]) -> None:
        self.link, self.cursors, self.input = connect(port), dict.fromkeys(keys, b"0"), b""
        self.errors = 0
        self.ask()

    def ask(self) -> None:
        self.link.sendall(command(b"PAWL.WATCH", b"%d" % self.timeout_ms, *(word for it in self.cursors.items() for word in it)))

    def receive(self) -> list[int] | None:
        """The versions in a whole reply. The caller must then ask again."""
        self.input += self.link.recv(1 << 20)
        header, whole, _ = self.input.partition(b"\r\n")
        changes = CHANGE.findall(self.input)
        if not whole or (header[:1] == b"*" and len(changes) < int(header[1:])):
            return None
        self.errors += header[:1] == b"-"
        self.input = b""
        for key, cursor, version, value in changes:
            assert value == version or version == b"0", "a wrong value"
            self.cursors[key] = cursor
        return [int(change[2]) for change in changes]


class EtcdWatcher:
    def __init__(self, port: int, keys: list[bytes]) -> None:
        self.link, self.errors = connect(port), 0
        body = json.dumps({"create_request": {"key": base64.b64encode(keys[0]).decode()}}).encode()
        self.link.sendall(b"POST /v3/watch HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def ask(self) -> None:
        """Its stream goes on by itself."""

    def receive(self) -> list[int] | None:
        return [int(base64.b64decode(it)) for it in re.findall(rb'"value":"([^"]*)"', self.link.recv(1 << 16))]


Watcher = PawlWatcher | EtcdWatcher
Writer = Callable[[bytes, int], None]


def pawl_writer(port: int) -> Writer:
    link = connect(port)

    def write(key: bytes, version: int) -> None:
        link.sendall(command(b"PAWL.SET", key, b"%d" % version, b"%d" % version))
        assert link.recv(999) == b"+OK\r\n"

    return write


def etcd_writer(port: int) -> Writer:
    link = http.client.HTTPConnection("127.0.0.1", port)

    def write(key: bytes, version: int) -> None:
        body = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(b"%d" % version).decode()}
        link.request("POST", "/v3/kv/put", json.dumps(body).encode())
        assert b"revision" in link.getresponse().read()

    return write


def selector_of(watchers: list[Watcher]) -> selectors.BaseSelector:
    selector = selectors.DefaultSelector()
    for watcher in watchers:
        selector.register(watcher.link, selectors.EVENT_READ, watcher)
    return selector


def serve_for(selector: selectors.BaseSelector, seconds: float) -> None:
    end = time.monotonic() + seconds
    while (left := end - time.monotonic()) > 0:
        for event, _ in selector.select(left):
            if event.data.receive() is not None:
                event.data.ask()


def latency(name: str, watcher_at: Callable[[int, list[bytes]], Watcher], ports: list[int], write: Writer, writes: int) -> None:
    """From each write's acknowledgement until each watcher has been read. One thread reads them all, which is counted."""
    key = b"fence:%d" % random.getrandbits(48)
    watchers = [watcher_at(port, [key]) for port in ports]
    selector, times, whole = selector_of(watchers), [], []
    serve_for(selector, 1)
    for version in range(1, writes + 1):
        sent = time.monotonic()
        write(key, version)
        acknowledged, told = time.monotonic(), list[Watcher]()
        while len(told) < len(watchers):
            events = selector.select(5)
            assert events, "a watcher missed a write"
            for event, _ in events:
                if versions := event.data.receive():
                    assert versions == [version], "an old value"
                    times.append(time.monotonic() - acknowledged)
                    whole.append(time.monotonic() - sent)
                    told.append(event.data)
                elif versions is not None:
                    event.data.ask()
        for watcher in told:
            watcher.ask()
        serve_for(selector, random.uniform(0.5, 1.5) * (0.004 + len(ports) / 10_000))
    errors = sum(watcher.errors for watcher in watchers)
    print(f"{name}: from the acknowledgement {spread(times)}; from the request {spread(whole)}; {errors} errors", flush=True)
    for watcher in watchers:
        watcher.link.close()


def spread(seconds: list[float]) -> str:
    seconds = sorted(seconds)
    return "p50 {:.2f} p99 {:.2f} max {:.2f} ms".format(*(1000 * seconds[int(q * (len(seconds) - 1))] for q in (0.5, 0.99, 1)))


@contextlib.contextmanager
def proxies(pawl: clusters.Pawl, count: int) -> Iterator[list[int]]:
    ports = list(range(pawl.port(0) + 1000, pawl.port(0) + 1000 + count))
    for port in ports:
        flags = ["--dir", pawl.dir, "--listen", f"127.0.0.1:{port}", "--threads", 1]
        pawl.launch(f"proxy-{port}", [pawl.binary, "proxy", *flags], None)
    for log in (pawl.folder / f"proxy-{port}.log" for port in ports):
        while "joined" not in log.read_text():
            time.sleep(0.05)
    time.sleep(1 + count / 250)
    yield ports
    pawl.kill(*(f"proxy-{port}" for port in ports))


def compare(pawl: clusters.Pawl, etcd: clusters.Etcd, count: int, writes: int) -> None:
    with proxies(pawl, count) as ports:
        nodes = [(1 + watcher) % len(pawl.nodes) for watcher in range(count)]
        for _ in range(3):
            latency(f"{count} at Pawl's nodes", PawlWatcher, [*map(pawl.port, nodes)], pawl_writer(pawl.port(0)), writes)
            latency(f"{count} at a proxy each", PawlWatcher, ports, pawl_writer(pawl.port(0)), writes)
            latency(f"{count} at etcd", EtcdWatcher, [etcd.port(it, 1) for it in nodes], etcd_writer(etcd.port(0, 1)), writes)


def usage(pids: list[int]) -> list[tuple[float, int]]:
    """Seconds of CPU and resident bytes, for each."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return [((int(it[11]) + int(it[12])) / os.sysconf("SC_CLK_TCK"), int(it[21]) * resource.getpagesize()) for it in fields]


def await_cursors(watchers: list[PawlWatcher], selector: selectors.BaseSelector) -> None:
    deadline = time.monotonic() + 30
    while any(b"0" in it.cursors.values() for it in watchers):
        assert time.monotonic() < deadline, "some watches were never answered"
        serve_for(selector, 0.2)


@contextlib.contextmanager
def watching(ports: list[int], count: int) -> Iterator[paired.Wait]:
    """All the keys differ. The watchers arrive over one timeout, so that every second has its share of the repeats."""
    watchers, opened = list[PawlWatcher](), time.monotonic()
    with selector_of([]) as selector:
        for first in range(0, count, KEYS_PER_CONNECTION):
            keys = [b"merchant:{%09d}:fence" % it for it in range(first, first + KEYS_PER_CONNECTION)]
            watchers.append(PawlWatcher(ports[len(watchers) % len(ports)], keys))
            selector.register(watchers[-1].link, selectors.EVENT_READ, watchers[-1])
            serve_for(selector, max(0.001, opened + first / count * PawlWatcher.timeout_ms / 1000 - time.monotonic()))
        await_cursors(watchers, selector)
        yield functools.partial(serve_for, selector)
    if errors := sum(it.errors for it in watchers):
        print(f"the watchers got {errors} errors")
    for watcher in watchers:
        watcher.link.close()


def cost_at_rest(pawl: clusters.Pawl, ports: list[int], count: int) -> None:
    """The cluster must be new, so that it has no free memory to use again or give back."""
    before, seconds = usage(pawl.pids()), min(PawlWatcher.timeout_ms / 1000, 30)
    with watching(ports, count) as serve:
        serve(2)
        began = usage(pawl.pids())
        serve(seconds)
        ended = usage(pawl.pids())
    cores = max(end[0] - start[0] for start, end in zip(began, ended, strict=True)) / seconds
    size = sum(end[1] - start[1] for start, end in zip(before, ended, strict=True)) / count
    print(f"at rest: {cores:.3f} cores at the busiest node, {size:.0f} bytes a watch", flush=True)
    time.sleep(FORGETTING_SECONDS)


def await_checkpoints(pawl: clusters.Pawl) -> None:
    files = None
    while files != (files := {file for node in pawl.nodes for file in pawl.state(node).rglob("*.seg")}):
        time.sleep(5)


def million(site: clusters.Site, options: argparse.Namespace, proxy_count: int) -> None:
    """Times reads on one cluster, while the watches come and go. The load's keys are in the same shards, unwatched.

    The watchers and their proxies keep off the load's cores.
    """
    cut = len(site.load_cores) // 2
    os.sched_setaffinity(0, site.load_cores[cut:])
    site = dataclasses.replace(site, load_cores=site.load_cores[: cut or None])
    with clusters.Pawl(site, clusters.Shape(), options.pawl, options.workers) as pawl, contextlib.ExitStack() as stack:
        ports = stack.enter_context(proxies(pawl, proxy_count)) if proxy_count else [*map(pawl.port, pawl.nodes)]
        rate = RATE_FOR_A_CORE * len(site.server_cores)
        plain = functools.partial(paired.measure, pawl, rate, options.seconds, "--connections=2000")

        def results() -> Iterator[tuple[str, paired.Figures]]:
            """Watches take long to come and go, so runs are in blocks. Each plain block is the control of the last."""
            before = [plain() for _ in range(RUNS_IN_A_BLOCK)]
            for _ in range(options.rounds):
                with watching(ports, options.watches) as serve:
                    during = [plain(wait=serve) for _ in before]
                time.sleep(FORGETTING_SECONDS)
                after = [plain() for _ in before]
                for name, block in [("plain", before), ("changed", during), ("control", after)]:
                    yield from ((name, figures) for figures in block)
                before = after

        cost_at_rest(pawl, ports, options.watches)
        if options.rounds:
            paired.preload(pawl)
            await_checkpoints(pawl)
            plain()
            paired.summarise(results())


def burst(site: clusters.Site, binary: Path, count: int, is_proxied: bool, pattern: bytes) -> None:
    """An import changes every register that one server's clients watch."""
    with clusters.Pawl(site, clusters.Shape(), binary, None) as pawl, contextlib.ExitStack() as stack:
        port = stack.enter_context(proxies(pawl, 1))[0] if is_proxied else pawl.port(1)
        keys, lists = [pattern % it for it in range(count)], count // KEYS_PER_CONNECTION
        watchers, selector = list[PawlWatcher](), stack.enter_context(selector_of([]))
        for first in range(lists):
            watchers.append(PawlWatcher(port, keys[first::lists]))
            selector.register(stack.enter_context(watchers[-1].link), selectors.EVENT_READ, watchers[-1])
            serve_for(selector, 0.02)
        await_cursors(watchers, selector)
        file = site.folder / "changes.jsonl"
        file.write_bytes(b"".join(b'{"key": "%s", "version": 1, "value": "1"}\n' % key for key in keys))
        began, told = time.monotonic(), 0
        importing = stack.enter_context(ThreadPoolExecutor()).submit(pawl.pawl, "import", file)
        while told < count:
            assert time.monotonic() < began + 60, "a watcher missed a write"
            for event, _ in selector.select(1):
                if (versions := event.data.receive()) is not None:
                    assert all(versions), "an old value"
                    told += len(versions)
                    event.data.ask()
        seconds, errors = time.monotonic() - began, sum(it.errors for it in watchers)
        importing.result()
        print(f"{pattern.decode()} at a {'proxy' if is_proxied else 'node'}: all told in {seconds:.1f} s, {errors} errors", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=["one", "thousand", "million", "million-through-proxies", "burst"])
    parser.add_argument("--pawl", type=Path, help="the binary (builds this tree)")
    parser.add_argument("--etcd", type=Path, help="a folder with etcd and etcdctl (installs them)")
    parser.add_argument("--base-port", type=int, default=21_000)
    parser.add_argument("--workers", type=int, help="of each node that has the million watches (by its cores)")
    parser.add_argument("--watches", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=4, help="how often the million watches come and go")
    parser.add_argument("--changes", type=int, default=200_000, help="in a burst")
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--timeout-ms", type=int, default=PawlWatcher.timeout_ms, help="of each PAWL.WATCH")
    options = parser.parse_args()
    PawlWatcher.timeout_ms = options.timeout_ms
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if options.etcd:
        setattr(tools, "etcd", options.etcd.joinpath)  # noqa: B010
    options.pawl, (servers, others) = options.pawl or tools.pawl(), clusters.split_cores()
    folder = Path(tempfile.mkdtemp())
    for case in options.cases:
        sites = [clusters.Site(folder / f"{case}-{it}", options.base_port + 100 * it, servers, others) for it in range(2)]
        print(case, flush=True)
        if case in ("one", "thousand"):
            os.sched_setaffinity(0, others)
            shape = clusters.Shape()
            with clusters.Pawl(sites[0], shape, options.pawl, None) as pawl, clusters.Etcd(sites[1], shape) as etcd:
                compare(pawl, etcd, *((1, 400) if case == "one" else (1000, 20)))
        elif case == "burst":
            os.sched_setaffinity(0, others)
            for is_proxied, pattern in itertools.product([False, True], [b"merchant:{%09d}:fence", b"merchant:{1}%09d:fence"]):
                burst(sites[0], options.pawl, options.changes, is_proxied, pattern)
        else:
            million(sites[0], options, 0 if case == "million" else 10)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
