"""Runs one job, records its use of the CPU, and keeps what it leaves in $TMPDIR if it fails.

    watch.py FOLDER COMMAND...

It runs on the job's cores, as the first process of the job's namespaces. So all that the job started ends with it.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from usage import Meter

# Far longer than any job takes on its cores. One that hangs then fails by itself, and shows its output.
LIMIT_S = 1200
SAMPLE_INTERVAL_S = 0.5
# Larger files are programs and nodes' disks, unless they are logs.
LARGEST_KEPT_BYTES = 4 << 20


def main(folder: Path, command: list[str]) -> int:
    # Under nohup or in the background these are ignored. The job would inherit that, and a test that sends one would hang.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        signal.signal(number, signal.SIG_DFL)
    spinners = set(map(keep_awake, os.sched_getaffinity(0))) if os.environ.pop("SUITE_SPINS", "") else set()
    job = subprocess.Popen(command)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    limit_s = float(os.environ.get("SUITE_LIMIT_S", LIMIT_S))
    meter, deadline = Meter(spinners), time.monotonic() + limit_s
    while (code := reap(job.pid)) is None:
        if time.monotonic() > deadline:
            print(f"The job was ended after {limit_s:.0f} s.", flush=True)
            job.kill()
            code = 1
            break
        signal.sigtimedwait([signal.SIGCHLD], SAMPLE_INTERVAL_S)
        if meter.is_due(SAMPLE_INTERVAL_S):
            meter.sample()
    meter.sample()
    meter.save(folder)
    if code:
        keep(Path(os.environ["TMPDIR"]), folder / "files")
    if code < 0:
        print(f"The job was ended by {signal.Signals(-code).name}.")
    return int(code != 0)


def keep_awake(core: int) -> int:
    """Starts a process that spins on this core whenever nothing else can run there, and returns its id.

    A virtual core that has gone idle must wait for its host at each wake-up. On a busy host that adds milliseconds to
    every message between nodes. The process ends with the job's process group.
    """
    if process := os.fork():
        return process
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        os.sched_yield()


def reap(job: int) -> int | None:
    """Returns the job's exit code once it has ended. Orphans are reaped too, or a test would take them for running."""
    while (ended := os.waitpid(-1, os.WNOHANG))[0]:
        if ended[0] == job:
            return os.waitstatus_to_exitcode(ended[1])
    return None


def keep(scratch: Path, kept: Path) -> None:
    for parent, _, names in os.walk(scratch):
        for path in (Path(parent, name) for name in names):
            with suppress(OSError):
                if path.is_file() and (path.stat().st_size <= LARGEST_KEPT_BYTES or path.suffix in (".log", ".jsonl", ".history")):
                    copy = kept / path.relative_to(scratch)
                    copy.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(path, copy)


sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
