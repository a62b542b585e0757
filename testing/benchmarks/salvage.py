#!/usr/bin/env python3
"""Times `pawl resume` and `pawl salvage` on large nodes, and checks every register afterwards.

The registers are versioned, and older than the last planned stop. Each case follows the one before:

resume    after a planned stop
true      a salvage after all the nodes were killed amid writes
old       the same, but two nodes have their disks from before the resume
behind    a salvage in which no disk is of the last epoch
older     as old, but now those two disks have missed that salvage too
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import clusters
from recovery import Large, say, status_bytes

CASES = ["true", "old", "behind", "older"]
HIT = [0, 1]


def line(number: int, version: int) -> str:
    return f'{{"key":"merchant:{number:015}","version":{version},"value":"{version:08}{number:056}"'


class Salvaged(Large):
    """Each round of writes raises the version of the first hundredth of the registers."""

    version = 1

    def begin_import(self, numbers: range) -> subprocess.Popen[bytes]:
        path = self.folder / "registers.jsonl"
        with path.open("w") as file:
            file.writelines(line(number, self.version) + "}\n" for number in numbers)
        command = [str(self.binary), "import", "--dir", str(self.dir), str(path)]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def write(self, count: int) -> None:
        if self.begin_import(range(count)).wait() != 0:
            raise RuntimeError("the import failed")
        (self.folder / "registers.jsonl").unlink()

    def fill(self, stopped: Path) -> None:
        self.plan("--shards", self.options.shards)
        self.start(*self.nodes)
        self.pawl("init")
        self.write(self.options.registers)
        self.pawl("stop")
        self.kill(*self.nodes)
        self.dir.rename(stopped)

    def cut_power(self) -> None:
        """The second hundredth is being written meanwhile, so that the disks differ."""
        part = self.options.registers // 100
        self.version += 1
        self.write(part)
        before = self.log_bytes()
        writer = self.begin_import(range(part, 2 * part))
        while writer.poll() is None and self.log_bytes() < before + 32 * part:
            time.sleep(0.002)
        self.kill(*self.nodes)
        writer.kill()
        writer.wait()

    def put_back(self, backup: Path, *nodes: int) -> None:
        for node in nodes:
            shutil.rmtree(self.state(node))
            shutil.copytree(backup / f"node-{node}/state", self.state(node), copy_function=link_or_copy)

    def miss_an_epoch(self) -> None:
        backup = shutil.copytree(self.dir, self.folder / "backup", copy_function=link_or_copy)
        self.start(*self.nodes)
        clusters.wait_until(self.has_loaded, "the disks to be read", 120)
        self.pawl("salvage", "--yes", "--accept-loss", "--no-redo")
        self.kill(*self.nodes)
        self.put_back(backup, *self.nodes)
        shutil.rmtree(backup)

    def log_bytes(self) -> int:
        counts = Path(f"/proc/{self.processes[self.nodes[-1]].pid}/io").read_text().split()
        return int(counts[counts.index("write_bytes:") + 1])

    def cpu_seconds(self) -> float:
        stats = [Path(f"/proc/{self.processes[it].pid}/stat").read_text().split() for it in self.nodes]
        return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")

    def has_loaded(self) -> bool:
        """A node starts this thread once it has read its disk."""
        with contextlib.suppress(OSError):
            names = [it.read_text() for pid in self.pids() for it in Path(f"/proc/{pid}").glob("task/*/comm")]
            return names.count("checkpointer\n") == len(self.nodes)
        return False

    def reopen(self, case: str, *command: str) -> None:
        started = time.time()
        self.start(*self.nodes)
        clusters.wait_until(self.has_loaded, "the disks to be read", 120)
        pids = self.pids()
        resident = [status_bytes(pid, "VmRSS") for pid in pids]
        for pid in pids:
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        began, cpu, written = time.time(), self.cpu_seconds(), self.log_bytes()
        self.pawl(*command)
        took, cpu = time.time() - began, self.cpu_seconds() - cpu
        growth = max(status_bytes(pid, "VmHWM") / it for pid, it in zip(pids, resident, strict=True))
        say(
            f"{case}: {took:.1f} s after {began - started:.1f} s of loading; {cpu:.1f} s of CPU; "
            f"a node wrote {(self.log_bytes() - written) / 1e6:.0f} MB; memory rose by {growth - 1:.0%}"
        )
        self.await_ready(*self.nodes)
        self.await_true_disks()

    def check(self) -> None:
        count, path = self.options.registers, self.folder / "export.jsonl"
        versions = [[self.version], range(1, self.version + 1)]
        self.pawl("export", path)
        seen = bytearray(count)
        with path.open() as file:
            for text in filter(lambda it: it.startswith('{"key"'), file):
                number = int(text[17:32])
                part = number // (count // 100)
                if not any(text.startswith(line(number, it)) for it in (versions[part] if part < 2 else [1])):
                    raise RuntimeError(f"WRONG ANSWER: {text}")
                seen[number] = 1
        path.unlink()
        if not all(seen):
            raise RuntimeError(f"WRONG ANSWER: {seen.count(0)} registers are missing")


def link_or_copy(source: str, target: str) -> None:
    """A node never appends to the segments of an earlier run."""
    if source.endswith(".seg"):
        os.link(source, target)
    else:
        shutil.copy2(source, target)


def main() -> None:
    options = parse_options()
    cores = sorted(os.sched_getaffinity(0))
    folder = (options.keep or Path(tempfile.mkdtemp())).resolve()
    folder.mkdir(exist_ok=True)
    cluster, stopped = Salvaged(clusters.Site(folder, options.base_port, cores, cores), options), folder / "stopped"
    try:
        if not stopped.exists():
            cluster.fill(stopped)
        shutil.copytree(stopped, cluster.dir, copy_function=link_or_copy)
        cluster.reopen("resume", "resume", "--accept-old-folder")
        for case in options.cases:
            cluster.cut_power()
            if case == "behind":
                cluster.miss_an_epoch()
            elif case != "true":
                cluster.put_back(stopped, *HIT)
            cluster.reopen(case, "salvage", "--yes", "--accept-loss", "--no-redo")
        cluster.check()
    finally:
        cluster.kill(*cluster.processes)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(cluster.dir if options.keep else folder)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--cases", nargs="*", choices=CASES, default=CASES, help="after the resume (all)")
    add("--registers", type=int, default=2_000_000, help="each takes 1 KB of memory (2000000)")
    add("--shards", type=int, default=20, help="(20)")
    add("--nodes", type=int, default=5, help="8 or more have notaries (5)")
    add("--keep", type=Path, help="leave the filled cluster here, for a run with the same size and ports")
    add("--base-port", type=int, default=23000, help="3 ports a node from here are used (23000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
