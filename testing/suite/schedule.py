"""Runs jobs side by side, within a budget of cores.

The nodes' deadlines are compiled in, so a test that has to compete for its cores fails by chance.
"""

import os
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

# Far longer than any job takes. One that hangs then fails by itself, and shows its output.
LIMIT_S = 1200


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    cores: int
    folder: Path
    environment: dict[str, str] = field(default_factory=dict)
    # For a job that would take every core that it sees. Nodes are not confined, since they would then start fewer threads.
    is_confined: bool = False


class Running:
    def __init__(self, job: Job, cores: list[int]) -> None:
        self.job, self.cores, self.began = job, cores, time.monotonic()
        self.output = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115 (`report` closes it)
        confinement = ["taskset", "-c", ",".join(map(str, cores))] if job.is_confined else []
        self.process = subprocess.Popen(
            [*confinement, "timeout", "--verbose", "--kill-after=10", str(LIMIT_S), *job.command],
            cwd=job.folder,
            env={**os.environ, **job.environment},
            stdin=subprocess.DEVNULL,
            stdout=self.output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )

    def end(self) -> None:
        """Ends the job, with any server that it has left behind."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)

    def report(self, cpu_s: float) -> None:
        verdict = "FAILED" if self.process.returncode else "ok"
        print(f"{verdict:6} {time.monotonic() - self.began:5.1f} s {cpu_s:5.1f} s of CPU  {self.job.name}", flush=True)
        with self.output:
            if self.process.returncode:
                self.output.seek(0)
                print(self.output.read(), flush=True)


def run_all(jobs: list[Job]) -> list[Job]:
    """Begins them in order, each as soon as it can have its cores. Returns those that failed."""
    free = sorted(os.sched_getaffinity(0))
    most, waiting, failed = len(free), list(jobs), []
    running: dict[int, Running] = {}
    try:
        while waiting or running:
            while waiting and len(free) >= (count := min(waiting[0].cores, most)):
                begun, free = Running(waiting.pop(0), free[:count]), free[count:]
                running[begun.process.pid] = begun
            pid, status, usage = os.wait3(0)
            ended = running.pop(pid)
            ended.process.returncode = os.waitstatus_to_exitcode(status)
            ended.end()
            ended.report(usage.ru_utime + usage.ru_stime)
            free = sorted(free + ended.cores)
            if ended.process.returncode:
                failed.append(ended.job)
    finally:
        for left in running.values():
            left.end()
    return failed
