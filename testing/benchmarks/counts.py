#!/usr/bin/env python3
"""Counts what the nodes of several builds do for a stock client's request, with writes in the mix and without.

The builds take turns, and every history is checked. Each kind of thread has its microseconds of CPU for a request.
"""

import argparse
import contextlib
import os
import re
import signal
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import clusters
import compare
import tools
from summary import is_wrong

WORKLOADS = ["customer-reads", "customer"]


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.ExitStack() as stack:
        runs = []
        for index, build in enumerate(options.builds):
            folder = tools.ROOT / "out/bench" / f"clusters-{os.getpid()}-{index}"
            site = clusters.Site(folder, options.base_port + 100 * index, *clusters.split_cores())
            cluster = clusters.Pawl(site, clusters.Shape(cores_each=options.cores_each), build, workers=None)
            runs.append(compare.Run(options, build.name, stack.enter_context(cluster)))
            runs[-1].preload()
        for workload in WORKLOADS:
            for run in runs * options.repeats:
                print(workload, run.cluster.binary, measure(run, workload), flush=True)


def measure(run: Any, workload: str) -> str:
    counts: Counter[str] = Counter()

    def count() -> None:
        counts.subtract(counters(run.cluster.pids()))
        time.sleep(run.options.seconds)
        counts.update(counters(run.cluster.pids()))

    flags = ["--closed-loop", "--pipeline", run.options.depth]
    report = run.bench(*flags, workload=workload, connections=2000, threads=run.most_threads, pings=0, meanwhile=count)
    if is_wrong(report):
        sys.exit(f"{run.cluster.binary} GAVE A WRONG ANSWER")
    rate, failed = report["served_per_s"], report["read"]["failed"] + report["write"]["failed"]
    each = {name: total / rate / run.options.seconds for name, total in sorted(counts.items())}
    shown = ", ".join(f"{name} {value:.3g}" for name, value in each.items() if value >= 0.001)
    return f"{rate / 1e3:.0f} k/s, {failed} failed: {shown}"


def counters(pids: list[int]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            ran_ns, _, switches = map(int, (thread / "schedstat").read_text().split())
            counts[f"{(thread / 'comm').read_text().strip()} us"] += ran_ns // 1000
            counts["switches"] += switches
            counts["migrations"] += sum(map(int, re.findall(r"nr_migrations +: +(\d+)", (thread / "sched").read_text())))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    # The load's own are among them.
    counts["segments"] = int(values[names.index("OutSegs")])
    counts["stolen us"] = int(compare.stolen_seconds() * 1e6)
    return counts


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("builds", nargs="+", type=lambda it: Path(it).resolve(), metavar="BUILD", help="the last also sends the load")
    add("--depth", type=int, default=16, help="of each of the 2,000 pipelines (16)")
    add("--cores-each", type=int, default=0, help="for a node (an equal share of five eighths)")
    add("--scale", type=float, default=0.1, help="multiplies the merchants (0.1)")
    add("--repeats", type=int, default=3, help="runs of each workload on each build (3)")
    add("--seconds", type=int, default=3, help="measured in each run (3)")
    add("--base-port", type=int, default=11000, help="each build takes 100 from here (11000)")
    options = parser.parse_args()
    options.pawl, options.no_spin = options.builds[-1], True
    return options


if __name__ == "__main__":
    main()
