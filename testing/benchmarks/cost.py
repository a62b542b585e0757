#!/usr/bin/env python3
"""Compares what a request costs in several builds, with deep pipelines through the library.

The builds take turns, and every history is checked. Times are microseconds of CPU for one request.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import IO

import clusters
import tools
from compare import stolen_seconds
from summary import is_wrong, span

DEPTH = 1024
MERCHANTS = 500_000
COLUMNS = ["k/s", "servers", "load", "failed", "stolen cores"]


class System:
    """A cluster, and the binary whose library loads it."""

    def __init__(self, name: str, cluster: clusters.Pawl | clusters.Valkey, binary: Path) -> None:
        self.name = name
        self.cluster = cluster
        self.binary = binary

    def preload(self, workload: str) -> None:
        with tempfile.TemporaryFile() as report:
            load = self.bench(report, workload, "--preload", "--no-check", "--duration", 0)
            errors = load.communicate()[1]
        if load.returncode:
            sys.exit(errors)

    def measure(self, workload: str, seconds: int) -> list[float]:
        """Gives a figure for each of COLUMNS."""
        flags: list[object] = ["--closed-loop", "--warmup", 1, "--duration", seconds]
        flags += ["--pids", ",".join(map(str, self.cluster.pids()))]
        with tempfile.TemporaryFile() as output, self.bench(output, workload, *flags) as load:
            any(line.startswith("measuring") for line in load.stderr or [])
            used, stolen = cpu_seconds(load.pid), stolen_seconds()
            time.sleep(seconds)
            used, stolen = cpu_seconds(load.pid) - used, stolen_seconds() - stolen
            errors = load.communicate()[1]
            output.seek(0)
            report = json.loads(output.read() or sys.exit(f"the load failed: {errors}"))
        if is_wrong(report):
            sys.exit(f"{self.name} GAVE A WRONG ANSWER")
        rate, servers = report["served_per_s"], report["server"]["cpu_us_per_request"]
        failed = report["read"]["failed"] + report["write"]["failed"]
        return [rate / 1e3, servers, 1e6 * used / seconds / rate, failed, stolen / seconds]

    def bench(self, report: IO[bytes], workload: str, *flags: object) -> subprocess.Popen[str]:
        cores = self.cluster.site.load_cores
        way = ["--connections", 20 * len(cores), "--pipeline", DEPTH // 20]
        if isinstance(self.cluster, clusters.Pawl):
            way = ["--instances", len(cores), "--pipeline", DEPTH]
        words = [
            *("taskset", "-c", ",".join(map(str, cores))),
            *(self.binary, "bench", "--json", "--yes", *self.cluster.bench_flags(), *way, *flags),
            *("--workload", tools.ROOT / "testing/workloads" / f"{workload}.toml"),
            *("--merchants", MERCHANTS, "--threads", len(cores)),
        ]
        command = list(map(str, words))
        return subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.ExitStack() as stack:
        systems = [start(options, index, stack) for index in range(len(options.builds))]
        print(f"{'':14}", *(f"{column:13}" for column in COLUMNS))
        for workload in options.workloads:
            runs = defaultdict(list)
            for system in systems:
                system.preload(workload)
            for system in systems * options.repeats:
                runs[system.name].append(system.measure(workload, options.seconds))
            for name, rows in runs.items():
                spans = [f"{span(column):13}" for column in zip(*rows, strict=True)]
                print(f"{workload:14}", *spans, name, flush=True)


def start(options: argparse.Namespace, index: int, stack: contextlib.ExitStack) -> System:
    name, cores = options.builds[index], sorted(os.sched_getaffinity(0))
    cut = len(cores) - max(1, len(cores) // 6)
    folder = tools.ROOT / "out/bench" / f"clusters-{os.getpid()}-{index}"
    site = clusters.Site(folder, options.base_port + 100 * index, cores[:cut] or cores, cores[cut:])
    shape = clusters.Shape(
        options.nodes, tls=True, zones=options.nodes >= 8, cores_each=options.cores_each
    )
    if name == "valkey":
        binary = next((Path(it) for it in options.builds if it != name), None) or tools.pawl()
        return System(name, stack.enter_context(clusters.Valkey(site, shape)), binary)
    cluster = clusters.Pawl(site, shape, Path(name), workers=None)
    return System(name, stack.enter_context(cluster), Path(name))


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add(
        "builds",
        nargs="+",
        type=lambda name: name if name == "valkey" else os.path.abspath(name),
        metavar="BUILD",
        help="a `pawl` binary, or `valkey` for a cluster without replicas, TLS or disks",
    )
    add(
        "--workloads",
        type=lambda text: text.split(","),
        default="small-reads,small-writes",
        help="from testing/workloads (%(default)s)",
    )
    add("--nodes", type=int, default=9, help="from 8 on they have three racks and notaries (9)")
    add("--cores-each", type=int, default=0, help="for a node (an equal share of five sixths)")
    add("--repeats", type=int, default=3, help="runs of each workload on each build (3)")
    add("--seconds", type=int, default=3, help="measured in each run (3)")
    add("--base-port", type=int, default=11000, help="each build takes 100 from here (11000)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
