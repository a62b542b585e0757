#!/usr/bin/env python3
"""Plays the target's events on one machine, under a crowd of library instances, and checks every answer.

The nodes have the default plan in three zones, and share all the cores with the instances.
The exit code is 1 if an answer was wrong.
"""

import argparse
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import at_rest
import clusters
import tools

WORKLOAD = tools.ROOT / "testing/workloads/all-small.toml"
WARMUP_S, OFF_S, FLOOD_S, RESTART_S = 5, 10, 5, 60
FLOOD_FACTOR = 10
ROLLED_BACK_SHARE = 0.3


class Shared(at_rest.Sized):
    def cores(self, node: int) -> None:
        return None

    def status(self) -> Any:
        return json.loads(self.pawl("status", "--json"))

    def keep_disks(self, nodes: list[int]) -> Path:
        copies = Path(tempfile.mkdtemp(dir=self.folder))
        for node in nodes:
            # A checkpoint may delete a file meanwhile. The copy is then a damaged disk, which a host can also bring.
            subprocess.run(["cp", "-aT", self.state(node), copies / str(node)], stderr=subprocess.DEVNULL, check=False)
        return copies

    def start_on_old_disks(self, nodes: list[int], copies: Path) -> None:
        for node in nodes:
            self.state(node).rename(copies / f"lost-{node}")
            (copies / str(node)).rename(self.state(node))
        self.start(*nodes)
        shutil.rmtree(copies)


class Phase(NamedTuple):
    name: str
    seconds: int
    begin: Callable[[], object] = lambda: None
    # Its settings in the workload's file.
    settings: tuple[str, ...] = ()


def healthy(_: Shared, seconds: int) -> Iterator[Phase]:
    yield Phase("healthy", seconds)


def zone(cluster: Shared, seconds: int) -> Iterator[Phase]:
    yield from outage(cluster, "a zone", [node for node in cluster.nodes if clusters.zone(node) == clusters.zone(0)], seconds)


def rollback(cluster: Shared, seconds: int) -> Iterator[Phase]:
    nodes, share = nodes_to_roll_back(cluster.status())
    yield from outage(cluster, f"most of the replicas of {share:.0%} of the shards", nodes, seconds)


def flood(_: Shared, seconds: int) -> Iterator[Phase]:
    yield Phase(f"{FLOOD_FACTOR} times the load", FLOOD_S, settings=(f"rate_factor = {FLOOD_FACTOR}",))
    yield Phase("after that", seconds)


def restart(_: Shared, seconds: int) -> Iterator[Phase]:
    yield Phase("every client restarts", RESTART_S, settings=(f"restart_over_s = {RESTART_S}",))
    yield Phase("after that", seconds)


EVENTS = {event.__name__: event for event in (healthy, zone, rollback, flood, restart)}


def outage(cluster: Shared, what: str, nodes: list[int], seconds: int) -> Iterator[Phase]:
    copies = cluster.keep_disks(nodes)
    yield Phase(f"without {what}", OFF_S, lambda: cluster.kill(*nodes))
    yield Phase("back, with old disks", seconds, lambda: cluster.start_on_old_disks(nodes, copies))


def nodes_to_roll_back(status: Any) -> tuple[list[int], float]:
    """A minority of each cell's voters, and the share of the shards that have three replicas among them."""
    shards = [{replica["node"] for replica in shard["replicas"]} for shard in status["shards"]]

    def hit(nodes: set[int]) -> tuple[float, int]:
        counts = [len(replicas & nodes) for replicas in shards]
        return sum(count >= 3 for count in counts) / len(shards), counts.count(2)

    chosen: set[int] = set()
    while hit(chosen)[0] < ROLLED_BACK_SHARE:
        roomy = [cell for cell in status["cells"] if len(chosen & set(cell["nodes"])) < cell["margin"]]
        if not (others := [node for cell in roomy for node in cell["nodes"] if node not in chosen]):
            break
        chosen.add(max(others, key=lambda node: hit(chosen | {node})))
    return sorted(chosen), hit(chosen)[0]


def main() -> None:
    options = parse_options()
    folder = Path(tempfile.mkdtemp(dir=options.under))
    site = clusters.Site(folder / "cluster", options.base_port, [], [])
    cluster = Shared(site, clusters.Shape(nodes=options.nodes, tls=True), options.pawl or tools.pawl(), options.workers)
    cluster.shards = options.shards
    with cluster:
        sized = ["--yes", "--merchants", options.merchants]
        print(cluster.pawl("bench", *sized, "--workload", WORKLOAD, "--preload", "--duration", 0, "--no-check"), end="")
        phases = [phase for event in options.events for phase in EVENTS[event](cluster, options.seconds)]
        report = run_load(cluster, [*sized, "--workload", workload(cluster, phases)], options, phases)
    folder.rmdir()
    print_phases(report, phases)
    nodes = report["costs"]["nodes"]
    if nodes:
        print(f"{min(nodes['connections_of_each'])} to {max(nodes['connections_of_each'])} clients at a node")
    print(f"check: {json.dumps(report['check'])}; first error: {report['error_example']}")


def workload(cluster: Shared, phases: list[Phase]) -> Path:
    starts = itertools.accumulate((phase.seconds for phase in phases), initial=WARMUP_S)
    tables = (", ".join([f"from_s = {start}", *phase.settings]) for start, phase in zip(starts, phases, strict=False))
    listed = ", ".join(f"{{ {table} }}" for table in tables)
    path: Path = cluster.folder / "workload.toml"
    path.write_text(f"{WORKLOAD.read_text()}phases = [{listed}]\n")
    return path


def run_load(cluster: Shared, flags: list[object], options: argparse.Namespace, phases: list[Phase]) -> Any:
    flags = [*flags, "--dir", cluster.dir, "--instances", options.instances, "--rate", options.rate, "--ramp", options.ramp]
    flags += ["--warmup", WARMUP_S, "--duration", sum(phase.seconds for phase in phases), "--json"]
    meter = Meter()
    pipe = subprocess.PIPE
    load = subprocess.Popen(list(map(str, [cluster.binary, "bench", *flags])), stdout=pipe, stderr=pipe, text=True)
    assert load.stderr
    try:
        while not (line := load.stderr.readline()).startswith("measuring"):
            if not line:
                sys.exit("the instances did not start")
            print(line, end="")
        due = time.monotonic()
        print(f"started in {meter.read()}", flush=True)
        for phase in phases:
            phase.begin()
            due += phase.seconds
            time.sleep(max(0, due - time.monotonic()))
            print(f"{phase.name}: {meter.read()}", flush=True)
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


def print_phases(report: Any, phases: list[Phase]) -> None:
    first = 0
    for phase in phases:
        print(phase.name)
        for kind in ("read", "write"):
            seconds = report[f"{kind}_timeline"][first : first + phase.seconds]
            p50s, p99s = (sorted(second[it] / 1e3 for second in seconds) for it in ("p50_us", "p99_us"))
            failing = [number for number, second in enumerate(seconds, 1) if second["failed"]]
            print(
                f"  {sum(it['served'] for it in seconds) / phase.seconds:.0f} {kind}s a second;",
                f"the median second's p50 {p50s[len(p50s) // 2]:.1f} ms, p99 {p99s[len(p99s) // 2]:.1f}; worst p99 {p99s[-1]:.1f};",
                f"{sum(it['failed'] for it in seconds)} failed" + (f", the last in second {failing[-1]}" if failing else ""),
            )
        first += phase.seconds


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("nodes", type=int)
    add("instances", type=int)
    add("events", nargs="+", choices=EVENTS)
    add("--shards", type=int, default=512, help="(512)")
    add("--rate", type=int, default=20_000, help="requests a second from all instances (20000)")
    add("--merchants", type=int, default=20_000, help="each has three registers (20000)")
    add("--ramp", type=int, default=0, help="seconds over which the instances start (0)")
    add("--seconds", type=int, default=20, help="for which to watch after each event (20)")
    add("--workers", type=int, default=1, help="for each node (1)")
    add("--under", type=Path, help="where to keep the nodes' folders (the temporary folder)")
    add("--base-port", type=int, default=3000, help="each node takes 3 ports from here (3000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
