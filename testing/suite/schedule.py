"""Runs jobs side by side, each on cores and in namespaces of its own.

The nodes' deadlines are compiled in, so a test that has to compete for its cores fails by chance.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from usage import Usage, descendants

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
LOGS = TARGET / "suite-logs"
# Of the cores, for the loaded jobs together. A busy host gives a machine only about 0.6 of its cores' time, and the
# other jobs, which mostly wait, take the rest of that.
LOADED_SHARE = 0.45


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    folder: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)
    # What must be installed or built first.
    needs: tuple["Job", ...] = ()
    # The others have their $TMPDIR in memory.
    is_on_disk: bool = False
    # An open bug's script guards no promise, so the run passes whatever it does.
    is_open_bug: bool = False

    @property
    def logs(self) -> Path:
        return LOGS / re.sub(r"[^\w.=]+", "-", self.name)


@dataclass(frozen=True)
class Budget:
    cores: int
    seconds: float
    # Its cores are then kept awake.
    is_loaded: bool = False


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    cores: int
    seconds: float
    usage: Usage

    def output(self) -> str:
        return (self.job.logs / "output.log").read_text(errors="replace")


class Running:
    def __init__(self, job: Job, cores: list[int], budget: Budget | None) -> None:
        """A job with no budget is not timed."""
        self.job, self.cores, self.began = job, cores, time.monotonic()
        spins = "1" if budget and budget.is_loaded else ""
        shutil.rmtree(job.logs, ignore_errors=True)
        job.logs.mkdir(parents=True)
        # Its path is short, since tests put sockets there, and open, since some of them change their user.
        self.scratch = tempfile.mkdtemp(prefix="pawl-")
        os.chmod(self.scratch, 0o1777)
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        isolated = isolation(job.is_on_disk) if budget and can_isolate() else []
        watched = [sys.executable, "-B", str(Path(__file__).with_name("watch.py")), str(job.logs)]
        with open(job.logs / "output.log", "w") as output:
            self.process = subprocess.Popen(
                [*pinned, *isolated, *watched, *job.command],
                cwd=job.folder,
                env={**os.environ, "TMPDIR": self.scratch, "SUITE_SPINS": spins, **job.environment},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                # The others keep the terminal, where sudo may ask for a password.
                start_new_session=budget is not None,
            )

    def end(self) -> None:
        """Ends the job, with any server that it has left behind."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        shutil.rmtree(self.scratch, ignore_errors=True)


def isolation(is_on_disk: bool) -> list[str]:
    """The words that give a command its own ports, process ids, /dev/shm and $TMPDIR.

    On one file system, each job's flushes would wait for all the others' writes.
    """
    setup = "ip link set lo up && mount -t tmpfs tmpfs /dev/shm" + ("" if is_on_disk else ' && mount -t tmpfs tmpfs "$TMPDIR"')
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.geteuid() == 0:
        return [*unshare, "sh", "-c", f'{setup} && exec "$@"', "-"]
    return [*unshare, "--map-current-user", "--keep-caps", "sh", "-c", f'{setup} && exec setpriv --inh-caps=-all "$@"', "-"]


@cache
def can_isolate() -> bool:
    tried = subprocess.run([*isolation(is_on_disk=True), "true"], stderr=subprocess.PIPE, text=True, check=False)
    if tried.returncode:
        print(f"The jobs share their ports and their disk, since they cannot have namespaces: {tried.stderr.strip()}")
    return tried.returncode == 0


def run_together(jobs: list[Job]) -> Iterator[Result]:
    """For builds and the like, which meet no deadline and may need the network. They share all the cores."""
    cores = sorted(os.sched_getaffinity(0))
    running: list[Running] = []
    try:
        running.extend(Running(job, cores, None) for job in jobs)
        while running:
            yield next_to_end(running)[0]
    finally:
        abandon(running)


def run_pinned(jobs: list[Job], budgets: dict[str, Budget]) -> Iterator[Result]:
    """Whenever cores are free, the first job that fits in them begins. The loaded jobs have their share, and no more."""
    free = sorted(os.sched_getaffinity(0))
    waiting = in_order(jobs, budgets, len(free))
    cores = {job.name: min(budgets[job.name].cores, len(free)) for job in jobs}
    loaded = {job.name for job in jobs if budgets[job.name].is_loaded}
    share = max([int(len(free) * LOADED_SHARE), *(cores[name] for name in loaded)])
    running: list[Running] = []
    try:
        while waiting or running:
            unused = share - sum(len(it.cores) for it in running if it.job.name in loaded)
            is_kept = any(job.name in loaded for job in waiting)
            for job in list(waiting):
                if (count := cores[job.name]) <= (unused if job.name in loaded else len(free) - unused * is_kept):
                    running.append(Running(job, free[:count], budgets[job.name]))
                    waiting.remove(job)
                    free = free[count:]
                    unused -= count * (job.name in loaded)
            result, freed = next_to_end(running)
            free = sorted(free + freed)
            yield result
    finally:
        abandon(running)


def abandon(running: list[Running]) -> None:
    for process, _ in list(descendants()):
        with suppress(OSError):
            os.kill(process, signal.SIGKILL)
    for left in running:
        left.end()


def in_order(jobs: list[Job], budgets: dict[str, Budget], cores: int) -> list[Job]:
    """Wide jobs come before narrow ones, which would never leave them enough cores at once, and which fill the gaps.

    A job that takes much of the whole run comes before both, or the run would end with it alone.
    """
    whole_s = sum(budgets[job.name].seconds * min(budgets[job.name].cores, cores) for job in jobs) / cores

    def place(job: Job) -> tuple[bool, int, float]:
        budget = budgets[job.name]
        return budget.seconds < whole_s / 4, -budget.cores, -budget.seconds

    return sorted(jobs, key=place)


def next_to_end(running: list[Running]) -> tuple[Result, list[int]]:
    pid, status = os.wait()
    ended = next(it for it in running if it.process.pid == pid)
    running.remove(ended)
    ended.process.returncode = status
    ended.end()
    return Result(ended.job, status == 0, len(ended.cores), time.monotonic() - ended.began, Usage(ended.job.logs)), ended.cores
