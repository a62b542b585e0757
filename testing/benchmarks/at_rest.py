#!/usr/bin/env python3
"""Measures what each node of an empty cluster in three racks costs at rest, and under writes.

Traffic is all that crosses loopback, so run it alone, or in a network namespace of its own.
"""

import argparse
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import clusters
import tools

SETTLING_SECONDS = 10


class Sized(clusters.Pawl):
    shards = 0

    def form(self) -> None:
        racks = ",".join(map(clusters.zone, self.nodes))
        with timed("plan"):
            self.plan("--shards", self.shards, "--racks", racks)
        self.open("init")

    def open(self, command: str) -> None:
        self.start(*self.nodes)
        with timed(f"start and {command}"):
            self.pawl(command)
        clusters.wait_until(self.is_whole, "every replica to serve")


def main() -> None:
    options = parse_options()
    folder = Path(tempfile.mkdtemp(dir=options.under))
    servers, load = clusters.split_cores()
    site = clusters.Site(folder / "cluster", options.base_port, sorted({*servers, *load}), load)
    cluster = Sized(site, clusters.Shape(nodes=options.nodes), options.pawl or tools.pawl(), 1)
    cluster.shards = options.shards
    with cluster:
        time.sleep(SETTLING_SECONDS)
        with counted("at rest", cluster.pids()):
            time.sleep(options.seconds)
        with timed("status"):
            cluster.pawl("status")
        for path in ["/metrics", "/overview.json"]:
            with timed(path), urllib.request.urlopen(f"http://{cluster.http(0)}{path}") as page:
                print(f"{path}: {len(page.read()) / 1e3:.0f} KB")
        if options.writes:
            workload = site.folder / "writes.toml"
            workload.write_text(f"reads_per_s = 0\nwrites_per_s = {options.writes}\n")
            command = [cluster.binary, "bench", "--yes", *cluster.bench_flags()]
            command += ["--workload", workload, "--connections", options.nodes]
            command += ["--duration", options.seconds, "--warmup", 0]
            with counted(f"{options.writes} writes a second", cluster.pids()):
                subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
        with timed("stop"):
            cluster.pawl("stop")
        cluster.kill(*cluster.nodes)
        cluster.open("resume")
    folder.rmdir()


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)


@contextmanager
def counted(what: str, pids: list[int]) -> Iterator[None]:
    began, before = time.monotonic(), counts(pids)
    yield
    node_seconds = len(pids) * (time.monotonic() - began)
    cpu, sent, packets = ((b - a) / node_seconds for a, b in zip(before, counts(pids), strict=True))
    memory = sum(number_after("RssAnon:", f"/proc/{pid}/status") for pid in pids) / len(pids)
    print(
        f"{what}, a node: {cpu:.2%} of a core, {sent / 1e3:.1f} KB and {packets:.0f} packets",
        f"a second, {memory / 1024:.1f} MiB",
        flush=True,
    )


def counts(pids: list[int]) -> tuple[float, int, int]:
    """The processes' CPU seconds, and loopback's bytes and packets."""
    # This is how Linux names the CPU clock of a process.
    cpu = sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)
    fields = Path("/proc/net/dev").read_text().split("lo:")[1].split()
    return cpu, int(fields[0]), int(fields[1])


def number_after(label: str, path: str) -> int:
    return int(re.findall(rf"{label}\s*(\d+)", Path(path).read_text())[0])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("nodes", type=int)
    add("shards", type=int)
    add("--seconds", type=int, default=10, help="how long to count for (10)")
    add("--writes", type=int, default=0, help="also count under this many writes a second")
    add("--under", type=Path, help="where to keep the nodes' folders (the temporary folder)")
    add("--base-port", type=int, default=23000, help="each node takes 3 ports from here (23000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
