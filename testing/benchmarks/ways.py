#!/usr/bin/env python3
"""Times each way in to one cluster: a stock client, the proxy, the library and the command line.

The load is an open loop, and every history is checked. Times are microseconds. CPU is for one request,
and the client's includes the proxy's and the load generator's.
"""

import argparse
import json
import os
import signal
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import clusters
import tools
from clusters import wait_until
from summary import span

MERCHANTS = 10_000
COMMAND_RUNS = 20
COLUMNS = ["read p50", "read p99", "write p50", "write p99", "nodes' CPU", "client's CPU", "failed"]


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    folder = tools.ROOT / "out/bench" / f"clusters-{os.getpid()}"
    site = clusters.Site(folder, options.base_port, *clusters.split_cores())
    shape = clusters.Shape(9, tls=True, zones=True)
    with clusters.Pawl(site, shape, options.pawl or tools.pawl(), workers=None) as cluster:
        proxy = f"127.0.0.1:{options.base_port + 99}"
        command = [cluster.binary, "proxy", "--dir", cluster.dir, "--listen", proxy]
        cluster.launch("proxy", command, site.load_cores)
        wait_until(lambda: is_listening(options.base_port + 99), "the proxy")
        stock = ["--connections", "500"]
        ways = {"stock": stock, "proxy": [*stock, "--proxies", proxy], "library": ["--instances", "1"]}
        print(f"{'':24}", *(f"{column:12}" for column in COLUMNS))
        for workload in options.workloads:
            bench(cluster, workload, *stock, "--preload", "--no-check", "--duration", 0)
            flags = ["--rate", options.rate, "--warmup", 1, "--duration", options.seconds]
            runs: dict[str, list[list[float]]] = {way: [] for way in ways}
            for way in [*ways] * options.repeats:
                report = json.loads(bench(cluster, workload, "--json", *flags, *ways[way]))
                runs[way].append(figures(report))
            for way, rows in runs.items():
                spans = (f"{span(column):12}" for column in zip(*rows, strict=True))
                print(f"{workload + ' ' + way:24}", *spans, flush=True)
        for size in [64, 4096]:
            write = time_command(cluster, "set", "key", "v" * size)
            read = time_command(cluster, "get", "key")
            print(f"{f'{size} B command line':24} {read:<12.0f} {'':12} {write:.0f}")


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def bench(cluster: clusters.Pawl, workload: str, *flags: object) -> str:
    words = [
        *("taskset", "-c", ",".join(map(str, cluster.site.load_cores))),
        *(cluster.binary, "bench", "--yes", "--dir", cluster.dir, *flags),
        *("--workload", tools.ROOT / "testing/workloads" / f"{workload}.toml"),
        *("--merchants", MERCHANTS, "--threads", 1),
    ]
    load = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if load.returncode:
        sys.exit(f"the load of {workload} failed: {load.stdout[-1000:]}{load.stderr}")
    return load.stdout


def figures(report: dict[str, Any]) -> list[float]:
    read, write, costs = report["read"], report["write"], report["costs"]
    times = [kind[share] for kind in (read, write) for share in ("p50_us", "p99_us")]
    nodes, *clients = (
        costs[part]["cpu_us_per_request"] if costs[part] else 0
        for part in ("nodes", "load", "proxies")
    )
    return [*times, nodes, sum(clients), read["failed"] + write["failed"]]


def time_command(cluster: clusters.Pawl, *words: str) -> float:
    """The median, from the start of the process to its end."""
    times = []
    for _ in range(COMMAND_RUNS):
        began = time.monotonic()
        cluster.pawl(*words)
        times.append(1e6 * (time.monotonic() - began))
    return statistics.median(times)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add(
        "--workloads",
        type=lambda text: text.split(","),
        default="all-small,all-4kb,whole-merchant,hot-merchant",
        help="from testing/workloads (%(default)s)",
    )
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    add("--rate", type=int, default=10_000, help="requests a second (10000)")
    add("--repeats", type=int, default=3, help="runs of each workload in each way (3)")
    add("--seconds", type=int, default=3, help="measured in each run (3)")
    add("--base-port", type=int, default=11000, help="100 ports from here are used (11000)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
