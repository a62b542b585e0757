"""What the scripts of noisy clusters share: stolen time, `pawl bench`, and how idle the cores are."""

import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from rig import PAWL

os.environ["TMPDIR"] = "/dev/shm"  # The rig mounts its own.
CLIENTS = 200  # The machine of the load.


def steal(rig, node, stopped_ms, running_ms, longest_ms=500):
    """Stops and continues a node in turns of random lengths, with these means. Terminate the result to end that."""
    words = [rig.running[node].pid, stopped_ms, running_ms, longest_ms]
    rig.others.append(subprocess.Popen([sys.executable, "-B", __file__, *map(str, words)]))
    return rig.others[-1]


class Idleness:
    """Of the cores that this script may use."""

    def __init__(self):
        self.began = self.ticks()

    @staticmethod
    def ticks():
        names = {f"cpu{it}" for it in os.sched_getaffinity(0)}
        rows = [list(map(int, it.split()[1:9])) for it in Path("/proc/stat").read_text().splitlines() if it.split()[0] in names]
        return sum(it[3] + it[4] for it in rows), sum(map(sum, rows))

    def __str__(self):
        idle, total = (now - then for now, then in zip(self.ticks(), self.began, strict=False))
        return f"the script's cores were {idle / total:.0%} idle"


class Bench:
    """Its second 0 is at `start_at`."""

    def __init__(self, rig, seconds, workload, *flags, lead=3, name="bench"):
        self.rig, self.name, self.start_at = rig, name, int(time.time()) + lead + 1
        (rig.root / f"{name}.toml").write_text(workload)
        words = ["bench", "--dir", rig.dir, "--yes", "--json", "--no-check", "--warmup", 0, "--duration", seconds]
        words += ["--workload", rig.root / f"{name}.toml", "--start-at", self.start_at, *flags]
        with open(rig.root / f"{name}.json", "w") as report:
            self.process = rig.spawn(name, [*rig.machine(CLIENTS), PAWL, *words], stdout=report)
        rig.others.append(self.process)

    def at(self, second):
        time.sleep(max(0, self.start_at + second - time.time()))

    def wait(self):
        assert self.process.wait() == 0, self.rig.log(self.name)
        self.report = json.loads((self.rig.root / f"{self.name}.json").read_text())

    def span(self, kind, first, last):
        """The share of those seconds' requests that failed, and a description."""
        seconds = self.report[f"{kind}_timeline"][first:last]
        failed, served = (sum(it[name] for it in seconds) for name in ("failed", "served"))
        endings = dict(sum((Counter(it["endings"]) for it in seconds), Counter()))
        median = sorted(it["p50_us"] for it in seconds)[len(seconds) // 2] / 1000
        share = failed / max(1, failed + served)
        return share, f"{failed} of {failed + served} {kind}s failed ({share:.1%}) {endings or ''} median {median:.0f} ms"


def registers(**versioned):
    rows = (f'{{name="{name}", weight=1, bytes=[64,64], versioned={str(it).lower()}}}' for name, it in versioned.items())
    return f"registers = [{','.join(rows)}]\n"


if __name__ == "__main__":
    pid, stopped, running, longest = int(sys.argv[1]), *map(float, sys.argv[2:])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        while True:
            for number, mean in ((signal.SIGSTOP, stopped), (signal.SIGCONT, running)):
                os.kill(pid, number)
                time.sleep(min(longest, random.expovariate(1 / mean)) / 1000)
    finally:
        os.kill(pid, signal.SIGCONT)
