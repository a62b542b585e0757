"""How many cores each job gets. That follows from its measurement in budgets.tsv, which `run --measure` rewrites."""

import math
from pathlib import Path
from typing import NamedTuple

from schedule import Budget, Job, Result

FILE = Path(__file__).with_suffix(".tsv")
HEADING = "# Written by `testing/suite/run --measure`: a job's seconds, the cores that it took at its peak, and its name."
PEAK_WINDOW_S = 2
# For bursts that are shorter than that, and for what a hypervisor steals.
HEADROOM = 1.25
# On one core a node has one worker. A test that needs several asks for them, with the node's flags.
FEWEST_CORES = 2
# A load that sends as fast as it is answered takes all that it is given, so its budget would grow with each measurement.
MOST_CORES = 8
LOADED_CORES = 4
UNMEASURED = Budget(cores=4, seconds=30)
# By how their names begin, the jobs that need more than their peaks say.
FLOORS = {
    # Ten to fourteen nodes under load, which may fail no request.
    "upgrade": 8,
    "audit ": 8,
    "grow-and-shrink ": 8,
    "chaos/": 4,
    # These use most of a deadline in round trips, which leaves little for any wait.
    "bugs/mended/distant_checks_": 4,
    "bugs/mended/distant_watches_only_fail": 4,
    "bugs/mended/slow_disks_heal_late": 4,
    "bugs/mended/small_salvage_heals_late": 4,
}


class Measurement(NamedTuple):
    seconds: float
    peak_cores: float


def budgets_of(jobs: list[Job]) -> dict[str, Budget]:
    measured = load()
    return {job.name: budget_of(job, measured.get(job.name)) for job in jobs}


def budget_of(job: Job, measured: Measurement | None) -> Budget:
    floor = max([FEWEST_CORES, *(cores for start, cores in FLOORS.items() if job.name.startswith(start))])
    if not measured:
        return Budget(max(floor, UNMEASURED.cores), UNMEASURED.seconds, is_loaded=floor >= LOADED_CORES)
    cores = max(floor, min(math.ceil(measured.peak_cores * HEADROOM), MOST_CORES))
    return Budget(cores, measured.seconds, is_loaded=cores >= LOADED_CORES)


def load() -> dict[str, Measurement]:
    rows = (line.split("\t") for line in FILE.read_text().splitlines()[1:])
    return {name: Measurement(float(seconds), float(peak)) for seconds, peak, name in rows}


def save(results: list[Result], names: set[str] | None) -> None:
    """Given the `names` of all jobs, it also drops those that are gone."""
    measured = {name: it for name, it in load().items() if names is None or name in names}
    measured |= {it.job.name: Measurement(it.seconds, it.usage.peak("cpu_s", PEAK_WINDOW_S)) for it in results if it.passed}
    rows = [f"{it.seconds:.0f}\t{it.peak_cores:.1f}\t{name}" for name, it in sorted(measured.items())]
    FILE.write_text("\n".join([HEADING, *rows]) + "\n")
