#!/usr/bin/env python3
"""Runs cases side by side on Pawl and other stores, taking turns.

Each run prints a line of JSON, which is also added to the results file. A summary comes last.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import clusters
import summary
import tools
from cases import CASES, workload_settings

RATES = ["reads_per_s", "writes_per_s", "hot_writes_per_s", "rotations_per_s"]


class Run:
    """One system's cluster, and the means to put load on it."""

    def __init__(self, options, system, cluster):
        self.options = options
        self.system = system
        self.cluster = cluster
        cores = len(cluster.site.load_cores)
        # 40,000 connections take three processes, which get equally many threads.
        self.most_threads = min(cores // 3 * 3 or 1, 60)
        self.spin = cores >= 8 and not options.no_spin
        self.customer = workload_settings("customer")
        for setting in ["merchants", "connections"]:
            self.customer[setting] = math.ceil(self.customer[setting] * options.scale)

    def preload(self):
        self.bench("--preload", "--no-check", "--timeout", 30, seconds=0, connections=256)

    def bench(
        self,
        *flags,
        workload="customer",
        rate_factor=1,
        connections=None,
        threads=None,
        pings=1000,
        seconds=None,
        meanwhile=None,
        only_node=None,
    ):
        """Returns the report. `meanwhile` is called when the warm-up is over."""
        settings = workload_settings(workload)
        rate = sum(settings[name] for name in RATES) * rate_factor * self.options.scale
        target = self.cluster.bench_flags()
        if only_node is not None:
            target = ["--nodes", self.cluster.addresses()[only_node], "--routing", "plain", *self.cluster.login_flags()]
        command = [
            *(self.options.pawl, "bench", "--json", "--yes", *target, *flags),
            *("--workload", tools.ROOT / "testing/workloads" / f"{workload}.toml", "--rate", rate),
            *("--merchants", self.customer["merchants"], "--pings", pings),
            *("--connections", connections or self.customer["connections"]),
            *("--threads", threads or min(self.most_threads, 3 * math.ceil(rate / 85_000) or 3)),
            *("--duration", self.options.seconds if seconds is None else seconds),
            *("--pids", clusters.joined(self.cluster.pids())),
            *(["--spin"] if self.spin and "--closed-loop" not in flags else []),
        ]
        pipes = dict(stdout=tempfile.TemporaryFile(), stderr=subprocess.PIPE, text=True)
        with (
            pipes["stdout"] as report,
            clusters.spawn(command, self.cluster.site.load_cores, **pipes) as load,
        ):
            try:
                for line in load.stderr:
                    if not line.startswith("measuring"):
                        print(f"{self.system}: {line}", end="", file=sys.stderr)
                    elif meanwhile:
                        meanwhile()
            except BaseException:
                load.kill()
                raise
            load.wait()
            report.seek(0)
            return json.loads(report.read() or sys.exit(f"the load on {self.system} failed"))


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    options.results.parent.mkdir(parents=True, exist_ok=True)
    records = []
    for record in run_cases(options):
        records.append(record)
        line = json.dumps(record, separators=(",", ":"))
        with options.results.open("a") as results:
            print(line, file=results)
        if not options.quiet:
            print(line, flush=True)
    print(summary.render(records))
    if any(map(summary.is_wrong, records)):
        sys.exit("A RUN GAVE A WRONG ANSWER")


def run_cases(options):
    """Neighbouring cases of one shape share their clusters, since loading one takes a while."""

    def sharing(name):
        return CASES[name].shape, CASES[name].fresh and name

    for (shape, fresh), names in itertools.groupby(options.cases, sharing):
        names = list(names)
        repeats = range(options.repeats)
        for batch in [[repeat] for repeat in repeats] if fresh else [repeats]:
            with contextlib.ExitStack() as stack:
                runs = {}
                for name, repeat in itertools.product(names, batch):
                    for system in systems_for(options, CASES[name]):
                        if system not in runs:
                            cluster = stack.enter_context(new_cluster(options, system, shape))
                            runs[system] = Run(options, system, cluster)
                            runs[system].preload()
                        print(f"{name} on {system}, run {repeat + 1}", file=sys.stderr)
                        # Another system's dirty pages must not be written out during this run.
                        os.sync()
                        label = {"case": name, "system": system, "scale": options.scale}
                        stolen_before, began = stolen_seconds(), time.monotonic()
                        report = CASES[name].run(runs[system])
                        stolen = (stolen_seconds() - stolen_before) / (time.monotonic() - began)
                        yield label | report | {"stolen_cores": stolen}


def stolen_seconds():
    """Time for which a hypervisor held our cores back. Much of it spoils any tail latency."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def systems_for(options, case):
    systems = [system for system in case.systems if system in options.systems]
    return systems + ["baseline"] * bool(options.baseline)


def new_cluster(options, system, shape):
    base_port = options.base_port + 200 * summary.SYSTEMS.index(system)
    folder = options.results.parent.resolve() / f"clusters-{os.getpid()}-{system}"
    site = clusters.Site(folder, base_port, *clusters.split_cores())
    if system == "redis":
        return clusters.Redis(site, shape)
    if system == "valkey":
        return clusters.Valkey(site, shape)
    if system == "replicated-valkey":
        return clusters.ReplicatedValkey(site, shape)
    if system == "etcd":
        return clusters.EtcdWithGateways(site, clusters.Shape())
    if system == "baseline":
        return clusters.Pawl(site, shape, options.baseline, options.baseline_workers)
    shape = dataclasses.replace(shape, clone_safe=options.clone_safe)
    return clusters.Pawl(site, shape, options.pawl, options.workers)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="cases:\n" + "\n".join(f"  {name:21}{case.about}" for name, case in CASES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("cases", nargs="+", choices=[*CASES, "all"], metavar="CASE", help="see below, or `all`")
    add(
        "--systems",
        type=lambda text: text.split(","),
        default="pawl,valkey",
        help="pawl,valkey; there are also replicated-valkey, redis and etcd",
    )
    add("--repeats", type=int, default=3, help="runs of each case on each system (3)")
    add("--seconds", type=int, default=10, help="measured in each run (10)")
    add("--scale", type=float, default=1, help="multiplies merchants, connections and rates (1)")
    add("--workers", type=int, help="for each Pawl node (its own choice)")
    add("--clone-safe", action="store_true", help="plan Pawl so, but not the baseline")
    add("--no-spin", action="store_true", help="let the generator sleep between requests")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    add("--baseline", type=Path, help="another Pawl binary, which takes turns too")
    add("--baseline-workers", type=int, help="for each of its nodes (its own choice)")
    add("--base-port", type=int, default=11000, help="1,200 ports from here are used (11000)")
    add(
        "--results",
        type=Path,
        default=tools.ROOT / "out/bench/results.jsonl",
        help="clusters are kept beside it",
    )
    add("--quiet", action="store_true", help="print only the summary")
    options = parser.parse_args()
    options.cases = list(CASES) if "all" in options.cases else options.cases
    options.pawl = options.pawl or tools.pawl()
    return options


if __name__ == "__main__":
    main()
