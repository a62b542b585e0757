"""How much CPU a job took, and how long its threads waited for it."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

FILE = "cpu.tsv"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class Sample(NamedTuple):
    """Totals since the job began."""

    at_s: float
    cpu_s: float
    # Of threads that could have run, from schedstat. A thread's last half second is missed.
    waited_s: float
    # What the hypervisor took from the job's cores.
    stolen_s: float


class Meter:
    """Of this process's descendants, but for those `left_out`."""

    def __init__(self, left_out: set[int]) -> None:
        self.left_out = left_out
        self.began, self.stolen_before_s = time.monotonic(), stolen_s()
        self.waited_ns: dict[str, int] = {}
        self.samples = [Sample(0, 0, 0, 0)]

    def is_due(self, interval_s: float) -> bool:
        return time.monotonic() - self.began - self.samples[-1].at_s >= interval_s

    def sample(self) -> None:
        ours = os.times()
        cpu_s = ours.children_user + ours.children_system
        for process, ticks in descendants():
            if process in self.left_out:
                continue
            cpu_s += ticks / TICKS_PER_S
            with suppress(OSError):
                for thread in os.listdir(f"/proc/{process}/task"):
                    self.waited_ns[thread] = int(read(f"/proc/{process}/task/{thread}/schedstat").split()[1])
        waited_s = sum(self.waited_ns.values()) / 1e9
        self.samples.append(Sample(time.monotonic() - self.began, cpu_s, waited_s, stolen_s() - self.stolen_before_s))

    def save(self, folder: Path) -> None:
        rows = ["\t".join(Sample._fields), *("\t".join(f"{it:.2f}" for it in sample) for sample in self.samples)]
        (folder / FILE).write_text("\n".join(rows) + "\n")


class Usage:
    def __init__(self, folder: Path) -> None:
        rows = (folder / FILE).read_text().splitlines()[1:] if (folder / FILE).exists() else ["0 0 0 0"]
        self.samples = [Sample(*map(float, row.split())) for row in rows]
        self.total = self.samples[-1]

    def peak(self, field: str, window_s: float) -> float:
        """The highest rate over any stretch of that length, in cores."""
        rates = [0.0]
        for index, first in enumerate(self.samples):
            last = next((it for it in self.samples[index:] if it.at_s - first.at_s >= window_s), self.total)
            rates.append((getattr(last, field) - getattr(first, field)) / max(last.at_s - first.at_s, window_s))
        return max(rates)

    def describe(self) -> str:
        return (
            f"It took {self.total.cpu_s:.1f} s of CPU, and {self.peak('cpu_s', 1):.1f} cores in its busiest second. "
            f"Its threads waited {self.total.waited_s:.1f} s for CPU, and up to {self.peak('waited_s', 1):.1f} s in one second. "
            f"The hypervisor stole {self.total.stolen_s:.1f} s, and up to {self.peak('stolen_s', 1):.1f} s in one second."
        )


def descendants() -> Iterator[tuple[int, int]]:
    """Each with the ticks of CPU that it and the children that it has reaped have taken."""
    children: dict[int, list[tuple[int, int]]] = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError, IndexError):
            fields = read(f"/proc/{process}/stat").rpartition(b")")[2].split()
            children.setdefault(int(fields[1]), []).append((int(process), sum(map(int, fields[11:15]))))
    parents = [os.getpid()]
    while parents:
        for child in children.pop(parents.pop(), []):
            parents.append(child[0])
            yield child


def stolen_s() -> float:
    """From the cores that this process may use."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in ours) / TICKS_PER_S


def read(path: str) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.read(1024)
