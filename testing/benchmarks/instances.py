#!/usr/bin/env python3
"""Starts a crowd of library instances at once, and checks every answer while nodes fail.

A node dies and returns. Then a zone freezes, and returns with the disks that it had. The exit code
is 1 if a read failed or an answer was wrong.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import at_rest
import clusters
import tools

FROZEN_SECONDS = 7


class Shared(at_rest.Sized):
    """The nodes and the instances share all the cores, since each needs them at other times."""

    max_clients: int | None = None

    def command(self, node: int) -> list[object]:
        limit = ["--max-clients", self.max_clients] if self.max_clients else []
        return [*super().command(node), *limit]

    def cores(self, node: int) -> None:
        return None

    def signal(self, number: int, nodes: list[int]) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def restart(self, nodes: list[int]) -> None:
        self.kill(*nodes)
        self.start(*nodes)

    def clients(self) -> str:
        counts = []
        for node in self.nodes:
            with urllib.request.urlopen(f"http://{self.http(node)}/metrics") as page:
                counts += re.findall(r"^pawl_clients (\d+)", page.read().decode(), re.MULTILINE)
        return f"{min(map(int, counts))} to {max(map(int, counts))} clients at a node"


Phase = tuple[str, int, Callable[[], object]]


def phases(cluster: Shared, seconds: int) -> list[Phase]:
    zone = [node for node in cluster.nodes if clusters.zone(node) == clusters.zone(0)]
    return [
        ("all is well", seconds, lambda: None),
        ("a node is dead", seconds, lambda: cluster.kill(1)),
        ("it returns", seconds, lambda: cluster.start(1)),
        ("a zone is frozen", FROZEN_SECONDS, lambda: cluster.signal(signal.SIGSTOP, zone)),
        ("it returns", 4 * seconds, lambda: cluster.restart(zone)),
    ]


def main() -> None:
    options = parse_options()
    folder = Path(tempfile.mkdtemp(dir=options.under))
    site = clusters.Site(folder / "cluster", options.base_port, [], [])
    shape = clusters.Shape(nodes=options.nodes, tls=True)
    cluster = Shared(site, shape, options.pawl or tools.pawl(), options.workers)
    cluster.shards = options.shards
    cluster.max_clients = options.max_clients
    with cluster:
        plan = phases(cluster, options.seconds)
        report = run_load(cluster, options, plan)
    folder.rmdir()
    print_phases(report, plan)
    print(f"check: {json.dumps(report['check'])}; first error: {report['error_example']}")
    sys.exit(report["read"]["failed"] > 0)


def run_load(cluster: Shared, options: argparse.Namespace, plan: list[Phase]) -> Any:
    flags = ["--yes", "--dir", cluster.dir, "--merchants", options.merchants]
    cluster.pawl("bench", "--yes", *flags[3:], "--preload", "--duration", 0, "--connections", 200)
    flags += ["--instances", options.instances, "--rate", options.rate, "--ramp", options.ramp]
    flags += ["--warmup", 0, "--duration", sum(seconds for _, seconds, _ in plan), "--json"]
    command = [options.bench or cluster.binary, "bench", *flags]
    meter = Meter()
    pipe = subprocess.PIPE
    load = subprocess.Popen(list(map(str, command)), stdout=pipe, stderr=pipe, text=True)
    assert load.stderr
    try:
        while not (line := load.stderr.readline()).startswith("measuring"):
            if not line:
                sys.exit("the instances did not start")
            print(line, end="")
        due = time.monotonic()
        print(f"started in {meter.read()}; {cluster.clients()}", flush=True)
        for name, seconds, begin in plan:
            begin()
            due += seconds
            time.sleep(max(0, due - time.monotonic()))
            print(f"{name}: {meter.read()}", flush=True)
        print(cluster.clients(), flush=True)
        output, errors = load.communicate()
    finally:
        load.kill()
    if load.returncode != 0:
        sys.exit(f"{errors}{output[-2000:]}")
    return json.loads(output)


class Meter:
    """What the machine has spent since the last reading."""

    def __init__(self) -> None:
        self.before = self.counts()

    def read(self) -> str:
        now = self.counts()
        seconds, busy, stolen, dials = (b - a for a, b in zip(self.before, now, strict=True))
        self.before = now
        memory = at_rest.number_after("AnonPages:", "/proc/meminfo") / 2**20
        cores = f"{busy / seconds:.1f} cores, {stolen / seconds:.1f} stolen"
        return f"{seconds:.1f} s, {cores}, {dials:.0f} dials, {memory:.1f} GiB"

    @staticmethod
    def counts() -> tuple[float, float, float, float]:
        ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        ticks = os.sysconf("SC_CLK_TCK")
        rows = [[int(it) / ticks for it in line[1:9]] for line in lines if line[0] in ours]
        busy = sum(sum(row[:3]) + sum(row[5:7]) for row in rows)
        names, values = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
        dials = values.split()[names.split().index("ActiveOpens")]
        return time.monotonic(), busy, sum(row[7] for row in rows), int(dials)


def print_phases(report: Any, plan: list[Phase]) -> None:
    first = 0
    for name, seconds, _ in plan:
        reads, writes = (report[f"{it}_timeline"][first : first + seconds] for it in ("read", "write"))
        first += seconds
        p99s = sorted(second["p99_us"] / 1e3 for second in reads)
        print(
            f"{name}: {sum(it['served'] for it in reads)} reads,",
            f"{sum(it['failed'] for it in reads)} failed;",
            f"p99 {p99s[len(p99s) // 2]:.1f} ms, at worst {p99s[-1]:.1f};",
            f"{sum(it['failed'] for it in writes)} writes failed",
        )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("nodes", type=int)
    add("instances", type=int)
    add("--shards", type=int, default=512, help="(512)")
    add("--rate", type=int, default=20_000, help="requests a second from all instances (20000)")
    add("--merchants", type=int, default=20_000, help="(20000)")
    add("--ramp", type=int, default=0, help="seconds over which the instances start (0)")
    add("--seconds", type=int, default=10, help="for each phase; the last takes four times that (10)")
    add("--workers", type=int, default=1, help="for each node (1)")
    add("--max-clients", type=int, help="for each node, so that few instances are a crowd")
    add("--under", type=Path, help="where to keep the nodes' folders (the temporary folder)")
    add("--base-port", type=int, default=2000, help="each node takes 3 ports from here (2000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    add("--bench", type=Path, help="another binary for the instances")
    return parser.parse_args()


if __name__ == "__main__":
    main()
