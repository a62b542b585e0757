#!/usr/bin/env python3
"""Shows where the time goes in the customer's load, on nine default nodes in three racks, with TLS.

It runs the load at the first factor, has a rack return with old disks, and goes on to the other factors.
Latencies are p50/p99 in microseconds.
Three figures with slashes are of the median node or shard, the 90th percentile, and the last.
"""

import argparse
import math
import os
import shutil
import signal
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import clusters
import compare
import tools

BASE_PORT = 24_000
NODES = 9
RACK = range(0, NODES, 3)
Counts = dict[str, float]


def metrics(cluster: clusters.Pawl, node: int) -> Counts:
    with urllib.request.urlopen(f"http://{cluster.http(node)}/metrics") as page:
        pairs = (line.rsplit(" ", 1) for line in page.read().decode().splitlines() if not line.startswith("#"))
        return {name: float(value) for name, value in pairs}


def seconds_spent(cluster: clusters.Pawl, node: int) -> Counts:
    """With the node's metrics. `queued` is the time for which its threads were ready, and had no core."""
    process = Path(f"/proc/{cluster.pids()[node]}")
    user, kernel = (int(it) / os.sysconf("SC_CLK_TCK") for it in (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13])
    counts = Counter({"user": user, "kernel": kernel, "wall": time.monotonic()})
    for thread in process.glob("task/*"):
        running_ns, queued_ns, _ = map(int, (thread / "schedstat").read_text().split())
        counts.update({f"thread {(thread / 'comm').read_text().strip()}": running_ns / 1e9, "queued": queued_ns / 1e9})
    return {**counts, **metrics(cluster, node)}


def spread(values: Iterable[float], digits: int = 2) -> str:
    ranked = sorted(values)
    return "/".join(f"{ranked[math.ceil(part * len(ranked)) - 1]:.{digits}f}" for part in (0.5, 0.9, 1))


def latencies(report: Any) -> str:
    times = " ".join(f"{kind} {report[kind]['p50_us']}/{report[kind]['p99_us']}" for kind in ("read", "write", "ping", "lateness"))
    failed = f"failed {report['read']['failed']}+{report['write']['failed']}"
    return f"{report['served_per_s']:.0f}/s {times} {failed} wrong {report['check']['violations'] + report['corrupt_replies']}"


def steady(run: compare.Run, factor: float, seconds: int) -> None:
    cluster, spent = run.cluster, list[Counts]()

    def watch() -> None:
        before = [seconds_spent(cluster, node) for node in cluster.nodes]
        time.sleep(seconds - 1)
        for node, old in enumerate(before):
            spent.append({name: value - old.get(name, 0) for name, value in seconds_spent(cluster, node).items()})

    print(f"x{factor}", latencies(run.bench(rate_factor=factor, seconds=seconds, meanwhile=watch)))
    parts = {"user": "user", "kernel": "kernel", "queued": "queued", "flushing": "pawl_flush_duration_seconds_sum"}
    print("  seconds a second:", *(f"{part} {spread(it[name] / it['wall'] for it in spent)}" for part, name in parts.items()))
    busiest = max(spent, key=lambda it: it["user"] + it["kernel"])
    threads = sorted(((value, name.removeprefix("thread ")) for name, value in busiest.items() if name.startswith("thread ")), reverse=True)
    reads, read_time = "pawl_read_duration_seconds_count", "pawl_read_duration_seconds_sum"
    share = busiest[reads] / sum(it[reads] for it in spent)
    print(f"  busiest node: {share:.0%} of reads,", *(f"{name} {value / busiest['wall']:.2f}" for value, name in threads[:4]))
    print("  mean read within a node:", spread((1e6 * it[read_time] / it[reads] for it in spent), 0), flush=True)


def rack_returns(run: compare.Run) -> None:
    cluster, whole_after = run.cluster, dict[int, float]()
    for node in RACK:
        # Or a checkpoint would remove files during the copy.
        cluster.processes[node].send_signal(signal.SIGSTOP)
        shutil.copytree(cluster.state(node), cluster.folder / f"old-{node}")
        cluster.processes[node].send_signal(signal.SIGCONT)
    os.sync()
    clusters.wait_until(cluster.is_whole, "the paused nodes")

    def fault() -> None:
        time.sleep(2)
        cluster.kill(*RACK)
        for node in RACK:
            cluster.state(node).rename(cluster.folder / f"lost-{node}")
            (cluster.folder / f"old-{node}").rename(cluster.state(node))
        time.sleep(3)
        cluster.start(*RACK)
        began = time.monotonic()
        while len(whole_after) < clusters.SHARDS:
            assert time.monotonic() < began + 120, "the rack has not recovered"
            absent = [name for name, value in metrics(cluster, 1).items() if name.startswith("pawl_shard_absent_members") and value]
            for shard in set(range(clusters.SHARDS)) - {int(name.split('shard="')[1].split('"')[0]) for name in absent}:
                whole_after.setdefault(shard, time.monotonic() - began)
            time.sleep(0.1)

    report = run.bench(seconds=20, meanwhile=fault)
    print("rack", latencies(report))
    worst = report["worst_read_second"]["p99_us"]
    print(f"  worst second's p99 {worst}, shards whole after {spread(whole_after.values(), 1)} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("factors", nargs="*", type=float, default=[1, 2, 3], help="of the customer's rate (1 2 3)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    add("--trust-single-copies", action="store_true", help="the control, in which no answer waits for the voters")
    add("--scale", type=float, default=1, help="of the registers, connections and rate (1)")
    add("--seconds", type=int, default=10, help="measured at each rate (10)")
    options = parser.parse_args()
    options.pawl, options.no_spin = options.pawl or tools.pawl(), False
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    shape = clusters.Shape(NODES, tls=True, zones=True, trust_single_copies=options.trust_single_copies)
    with tempfile.TemporaryDirectory() as folder:
        site = clusters.Site(Path(folder) / "cluster", BASE_PORT, *clusters.split_cores())
        with clusters.Pawl(site, shape, options.pawl, None) as cluster:
            run = compare.Run(options, "pawl", cluster)
            run.preload()
            steady(run, options.factors[0], options.seconds)
            rack_returns(run)
            for factor in options.factors[1:]:
                steady(run, factor, options.seconds)


if __name__ == "__main__":
    main()
