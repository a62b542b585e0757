"""Finds a difference of a few percent on a machine whose runs differ by far more.

Each round times the plain setup twice and the changed one once, in a random order. A figure's change is the median
of its ratios within the rounds. The second plain run is the control: it shows what noise alone gives.
"""

import json
import math
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from typing import Any

import clusters
from compare import stolen_seconds
from summary import short, span

Figures = dict[str, float]
Wait = Callable[[float], None]


def bench(cluster: clusters.Pawl, *flags: object, wait: Wait = time.sleep) -> Any:
    """Gives the report of a load in which nothing failed and no answer was wrong."""
    words = [cluster.binary, "bench", "--dir", cluster.dir, "--yes", "--json", "--merchants=20000", *flags]
    words = ["taskset", "-c", ",".join(map(str, cluster.site.load_cores)), *words]
    with tempfile.TemporaryFile() as output:
        load = subprocess.Popen([*map(str, words)], stdout=output, stderr=subprocess.DEVNULL)
        while load.poll() is None:
            wait(0.05)
        assert load.returncode == 0, "the load failed, or got a wrong answer"
        output.seek(0)
        report = json.load(output)
    assert report["read"]["failed"] + report["write"]["failed"] == 0, (report["read"], report["write"])
    return report


def preload(cluster: clusters.Pawl) -> None:
    bench(cluster, "--preload", "--no-check", "--duration=0", "--connections=200")


def measure(cluster: clusters.Pawl, rate: int, seconds: int, *flags: object, wait: Wait = time.sleep) -> Figures:
    flags += (f"--rate={rate}", "--warmup=1", f"--duration={seconds}", "--pids", ",".join(map(str, cluster.pids())))
    report = bench(cluster, *flags, "--spin", f"--threads={min(4, len(cluster.site.load_cores))}", wait=wait)
    return {
        "read p50": report["read"]["p50_us"],
        "read p99": report["read"]["p99_us"],
        "in the median second": statistics.median(it["p99_us"] for it in report["read_timeline"][:seconds]),
        "CPU": report["server"]["cpu_us_per_request"],
    }


def compare(plain: Callable[[], Figures], changed: Callable[[], Figures], rounds: int) -> None:
    setups = {"plain": plain, "control": plain, "changed": changed}
    summarise((name, setups[name]()) for _ in range(rounds) for name in random.sample([*setups], len(setups)))


def summarise(results: Iterable[tuple[str, Figures]]) -> None:
    """Takes as many runs of each name, and pairs them in order."""
    runs: dict[str, list[Figures]] = {"plain": [], "control": [], "changed": []}
    stolen, began = stolen_seconds(), time.monotonic()
    for name, figures in results:
        runs[name].append(figures)
        print(f"{name}:", ", ".join(f"{figure} {short(it)}" for figure, it in figures.items()), flush=True)
    for figure in runs["changed"][0]:
        before, control, after = ([run[figure] for run in runs[name] if figure in run] for name in runs)
        if before:
            print(f"{figure}: {spread(before)}, then {spread(after)}: {change(before, after)}; control {change(before, control)}")
        else:
            print(f"{figure}: {spread(after)}")
    print(f"{len(runs['changed'])} pairs, {(stolen_seconds() - stolen) / (time.monotonic() - began):.2f} cores stolen", flush=True)


def spread(values: list[float]) -> str:
    return f"{short(statistics.median(values))} ({span(values)})"


def change(before: list[float], after: list[float]) -> str:
    """The median, and the sign test's 95% interval for it. That takes six rounds; with fewer it is the range."""
    changes = sorted(new / old - 1 for old, new in zip(before, after, strict=True))
    count, outside = len(changes), 0
    while sum(math.comb(count, it) for it in range(outside + 2)) <= 0.025 * 2**count:
        outside += 1
    return f"{statistics.median(changes):+.1%} ({changes[outside]:+.1%} to {changes[-1 - outside]:+.1%})"
