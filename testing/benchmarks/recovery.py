#!/usr/bin/env python3
"""Times recovery, catch-up and a move on large nodes. `pawl bench` checks every answer meanwhile.

true, old, empty    three nodes restart under load with such disks; an old one lacks 1% of the writes
cold                the same, with true disks that are not in the page cache
ancient             the same, with disks from before the fill, which have forgotten some deletes
catch-up            the bytes that one node with an old disk is sent, with no load
memory              the resident memory of idle nodes, and of one Valkey that is given the same registers
move                shards move one at a time to a new node, under load; it must come last
files               imports a quarter as many registers again, and exports them all; it must come last too
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import clusters
import tools

CASES = ["true", "old", "empty", "catch-up", "move"]
OTHER_CASES = ["cold", "ancient", "memory", "files"]
LAST_CASES = ["move", "files"]
HIT = [0, 1, 2]
HEALTHY_S = 4
# By then a node has forgotten its promises, and given free memory back.
REST_S = 8
PRELOAD = ["--preload", "--duration", 0, "--no-check", "--threads", 2]
# A key of about 24 bytes, and a tag.
OVERHEAD_BYTES = 83
CUSTOMERS_MEAN_BYTES = 832
WORKLOAD = """
connections = 2000
reads_per_s = {reads}
writes_per_s = {writes}
zipf = {zipf}
"""
ONE_REGISTER = 'registers = [{{ name = "key-vers", weight = 1, bytes = [{0}, {0}], versioned = false }}]'
# The built-in workload's.
CUSTOMERS_REGISTERS = 3


class Large(clusters.Pawl):
    def __init__(self, site: clusters.Site, options: argparse.Namespace) -> None:
        binary = options.pawl or tools.pawl()
        super().__init__(site, clusters.Shape(nodes=options.nodes), binary, None)
        self.options = options
        # Of the loads since the last writes that were not recorded.
        self.histories: list[Path] = []
        self.loads = 0
        # What the last restart took of two nodes.
        self.spent = ""
        self.node_cores = [super(Large, self).cores(node) for node in self.nodes]

    def cores(self, node: int) -> Any:
        """A node that is added shares all the others'."""
        return self.node_cores[node] if node in self.nodes else self.site.server_cores

    def form(self) -> None:
        if self.dir.exists():
            self.start(*self.nodes)
            self.insist("resume")
        else:
            self.plan("--shards", self.options.shards)
            self.start(*self.nodes)
            self.pawl("init")
            if "ancient" in self.options.cases:
                self.keep_ancient_disks(*HIT)
            began = time.time()
            self.write_first(self.options.registers)
            say(f"filled in {time.time() - began:.0f} s")
        self.await_ready(*self.nodes)
        say(f"resident: {self.memory_of(0, 'VmRSS')} B a register")

    def insist(self, command: str) -> None:
        """An earlier release may need several tries at this size."""
        began = time.time()
        for tries in range(1, 6):
            if clusters.output_of(self.binary, command, "--dir", self.dir) is not None:  # type: ignore[attr-defined]
                return say(f"{command}: {time.time() - began:.1f} s, at try {tries}")
        raise RuntimeError(f"{command} keeps failing")

    def get(self, node: int, path: str) -> str | None:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError):
            return str(direct.open(f"http://{self.http(node)}{path}", timeout=5).read().decode())
        return None

    def await_ready(self, *nodes: int, page: str = "/readyz") -> None:
        clusters.wait_until(lambda: all(self.get(it, page) for it in nodes), "recovery", 300)

    def registers(self, node: int) -> int:
        metrics = self.get(node, "/metrics") or ""
        return int(re.findall(r"^pawl_registers (\d+)", metrics, re.MULTILINE)[0])

    def memory_of(self, node: int, field: str) -> int:
        return status_bytes(self.processes[node].pid, field) // self.registers(node)

    def await_true_disks(self) -> None:
        """A recovery may leave its records to checkpoints. Earlier releases do not, and lack this page."""
        if any(self.get(it, "/readyz/disk") for it in self.nodes):
            self.await_ready(*self.nodes, page="/readyz/disk")

    def bench(self, registers: int, *flags: object, target: list[object] | None = None) -> Any:
        workload = self.folder / "workload.toml"
        mix = ONE_REGISTER.format(self.options.bytes) if self.options.bytes else ""
        workload.write_text(WORKLOAD.format(**vars(self.options)) + mix)
        merchants = registers // (1 if mix else CUSTOMERS_REGISTERS)
        command = [self.binary, "bench", "--yes", "--json", "--workload", workload]
        command += [*(target or self.bench_flags()), "--merchants", merchants, *flags]
        return clusters.spawn(  # type: ignore[attr-defined]
            command, self.site.load_cores, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

    def report_of(self, load: Any) -> Any:
        output, errors = load.communicate()
        if not output:
            raise RuntimeError(f"the load failed: {errors.decode()}")
        report = json.loads(output)
        if load.returncode != 0 and (report["corrupt_replies"] or not self.are_linearizable()):
            raise RuntimeError(f"WRONG ANSWER: {report['corrupt_replies']} corrupt; {report['check']}")
        if load.returncode != 0:
            say(f"this load is linearizable only together with those before it: {report['check']}")
        if report.get("read_back_error"):
            raise RuntimeError(f"cannot read back what was written: {report['read_back_error']}")
        return report

    def are_linearizable(self) -> bool:
        """An uncertain write of one load may take effect in the next, whose own check knows nothing of it."""
        command = [self.binary, "check", *self.histories]
        return len(self.histories) > 1 and clusters.output_of(*command) is not None  # type: ignore[attr-defined]

    def write_first(self, registers: int) -> None:
        self.histories.clear()
        self.report_of(self.bench(registers, *PRELOAD))

    def new_history(self) -> Path:
        self.loads += 1
        self.histories.append(self.folder / f"{self.loads}.history")
        return self.histories[-1]

    def save_evidence(self) -> None:
        kept = tempfile.mkdtemp(prefix="pawl-recovery-")
        for file in [*self.folder.glob("*.history"), *self.folder.glob("*.log")]:
            shutil.copy(file, kept)
        say(f"the histories and the nodes' logs are in {kept}")

    def set_aside_old_disks(self, *nodes: int) -> None:
        """Only the newest files can still grow, so the rest need no copy."""
        for node in nodes:
            self.spare(node).mkdir()
            files = sorted(self.state(node).glob("*.seg"))
            logs = [file for file in files if "checkpoint" not in file.name]
            for file in files:
                with contextlib.suppress(FileNotFoundError):
                    keep = shutil.copy if file in logs[-3:] else os.link
                    keep(file, self.spare(node) / file.name)
        self.write_first(self.options.registers // 100)

    def keep_ancient_disks(self, *nodes: int) -> None:
        """Such a disk leaves no record to a checkpoint, so it recovers through the log."""
        keys = [f"deleted:{number}" for number in range(20 * self.options.shards)]
        path = self.folder / "registers.jsonl"
        for member in ['"value":""', '"deleted":true']:
            path.write_text("".join(f'{{"key":"{key}",{member}}}\n' for key in keys))
            self.pawl("import", path)
        time.sleep(REST_S)
        clusters.wait_until(lambda: not any(map(self.registers, self.nodes)), "deletes to be forgotten", 180)
        for node in nodes:
            shutil.copytree(self.state(node), self.folder / f"ancient-{node}")

    def usage(self, node: int) -> Counter[str]:
        """So far: MB to and from its disk, and ms of CPU by thread. The threads that have ended are the loaders."""
        process, usage = Path(f"/proc/{self.processes[node].pid}"), Counter[str]()
        for thread in process.glob("task/*"):
            with contextlib.suppress(OSError):
                usage[(thread / "comm").read_text().strip()] += cpu_ms(thread)
        usage["loaders"] = cpu_ms(process) - usage.total()
        # A node shows this only to root.
        with contextlib.suppress(PermissionError):
            for way, count in re.findall(r"^(read|write)_bytes: (\d+)", (process / "io").read_text(), re.MULTILINE):
                usage[f"{way} MB"] = int(count) // 10**6
        return usage

    def spare(self, node: int) -> Path:
        return Path(self.folder) / f"spare-{node}"

    def delete_discarded_disks(self) -> None:
        """That can take seconds, which must not count as part of an outage."""
        for folder in self.folder.glob("discarded-*"):
            shutil.rmtree(folder)

    def restart(self, *nodes: int, is_cold: bool = False) -> tuple[float, float]:
        """Each gets its spare disk, if it has one. Returns when they started and were ready."""
        self.kill(*nodes)
        for node in nodes:
            if self.spare(node).exists():
                self.state(node).rename(self.folder / f"discarded-{node}")
                self.spare(node).rename(self.state(node))
            for file in filter(Path.is_file, self.state(node).iterdir()):
                if is_cold or self.options.cold:
                    with file.open() as opened:
                        os.fsync(opened)
                        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        survivor = max(set(self.nodes) - set(nodes))
        before, began = self.usage(survivor), time.time()
        self.start(*nodes)
        self.await_ready(*nodes)
        ready = time.time()
        self.spent = f"restarted: {largest(self.usage(nodes[0]))}; survivor: {largest(self.usage(survivor) - before)}"
        return began, ready


def main() -> None:
    options = parse_options()
    cores = sorted(os.sched_getaffinity(0))
    cut = len(cores) - len(cores) % options.nodes
    servers, load = cores[:cut] or cores, cores[cut:] or cores
    folder = options.keep or Path(tempfile.mkdtemp(dir=options.under))
    folder.mkdir(exist_ok=True)
    cluster = Large(clusters.Site(folder.resolve(), options.base_port, servers, load), options)
    try:
        cluster.form()
        for case in options.cases:
            plays = {"catch-up": catch_up, "memory": memory, "move": move, "files": files}
            plays.get(case, restart)(cluster, case)
            cluster.delete_discarded_disks()
        if options.keep:
            cluster.insist("stop")
    except Exception:
        cluster.save_evidence()
        raise
    finally:
        cluster.kill(*cluster.processes)
        if not options.keep:
            shutil.rmtree(folder)


def restart(cluster: Large, disk: str) -> None:
    if disk == "old":
        cluster.set_aside_old_disks(*HIT)
    for node in HIT if disk == "empty" else []:
        cluster.spare(node).mkdir()
    for node in HIT if disk == "ancient" else []:
        shutil.copytree(cluster.folder / f"ancient-{node}", cluster.spare(node))
    report, began, ready = under_load(cluster, lambda: cluster.restart(*HIT, is_cold=disk == "cold"))
    copies = 5 * cluster.options.registers
    # The metrics may be a moment old.
    clusters.wait_until(lambda: sum(map(cluster.registers, cluster.nodes)) == copies, "every copy", 5)
    back = max(report["last_write_failure_s"] or 0, began)
    peak = cluster.memory_of(0, "VmHWM")
    over = "over " if back >= report["seconds"] else ""
    say(
        f"{disk}: writes back in {over}{back - began:.1f} s, ready in {ready - began:.1f}, "
        f"peak {peak} B a register; {reads(report, began, ready)}"
    )
    if cluster.options.usage:
        say(f"  {cluster.spent}")
    cluster.await_true_disks()


def catch_up(cluster: Large, _: str) -> None:
    cluster.set_aside_old_disks(0)
    before = loopback_bytes()
    cluster.restart(0)
    record_bytes = OVERHEAD_BYTES + (cluster.options.bytes or CUSTOMERS_MEAN_BYTES)
    sent, changed = loopback_bytes() - before, cluster.options.registers // 100 * record_bytes
    say(f"catch-up: {sent / 1e6:.1f} MB on loopback, {sent / changed:.1f} times what changed")


def memory(cluster: Large, _: str) -> None:
    count, port = cluster.options.registers, cluster.port(len(cluster.nodes) + 1)

    def keys() -> str | None:
        return clusters.output_of(tools.valkey("valkey-cli"), "-p", port, "DBSIZE")  # type: ignore[attr-defined, no-any-return]

    server = [tools.valkey("valkey-server"), "--bind", "127.0.0.1", "--port", port, "--save", ""]
    cluster.launch("valkey", [*server, "--dir", cluster.folder], cluster.site.server_cores)
    log = cluster.folder / "valkey.log"
    clusters.wait_until(lambda: "Ready to accept" in log.read_text(), "Valkey to start")
    target: list[object] = ["--nodes", f"127.0.0.1:{port}", "--plain-writes", "--routing", "plain"]
    cluster.report_of(cluster.bench(count, *PRELOAD, target=target))
    if keys() != f"{count}\n":
        raise RuntimeError(f"Valkey has {keys()} keys")
    time.sleep(REST_S)
    ours = sorted(cluster.memory_of(node, "VmRSS") for node in cluster.nodes)
    theirs = status_bytes(cluster.processes["valkey"].pid, "VmRSS") // count
    say(f"memory: {ours[0]} to {ours[-1]} B a register, and {theirs} in Valkey")
    cluster.kill("valkey")


def move(cluster: Large, _: str) -> None:
    new, moved = len(cluster.nodes), 0

    def rebalance() -> tuple[float, float]:
        nonlocal moved
        began = time.time()
        command = [str(cluster.binary), "rebalance", "--dir", cluster.dir, "--yes", "--at-once=1"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, capture_output=True, check=True, timeout=cluster.options.seconds)
        moved = cluster.registers(new)
        return began, time.time()

    cluster.pawl("add")
    cluster.start(new)
    report, began, ended = under_load(cluster, rebalance)
    say(f"move: {moved / (ended - began):,.0f} registers/s; {reads(report, began, ended)}")


def files(cluster: Large, _: str) -> None:
    count, path = cluster.options.registers // 4, cluster.folder / "registers.jsonl"

    def line(number: int) -> str:
        return f'{{"key":"imported:{number:015}","version":3,"value":"{number:064}"'

    def rate(command: str, registers: int) -> str:
        began = time.time()
        cluster.pawl(command, path)
        return f"{registers / (time.time() - began):,.0f} registers/s"

    with path.open("w") as file:
        file.writelines(line(number) + "}\n" for number in range(count))
    say(f"import: {rate('import', count)}")
    say(f"export: {rate('export', cluster.options.registers + count)}")
    lines, imported = 0, set()
    with path.open() as file:
        for lines, text in enumerate(file, 1):  # noqa: B007
            if text.startswith('{"key":"imported:') and text.startswith(line(number := int(text[17:32]))):
                imported.add(number)
    if len(imported) != count or lines != cluster.options.registers + count:
        raise RuntimeError(f"WRONG ANSWER: {lines} lines, with {len(imported)} of those imported")


def under_load(cluster: Large, act: Callable[[], tuple[float, float]]) -> tuple[Any, float, float]:
    """Returns the load's report, and the times from `act` as seconds of that load."""
    start, duration = int(time.time()) + 5, HEALTHY_S + cluster.options.seconds
    flags = ["--start-at", start, "--warmup", 0, "--duration", duration, "--threads", 2]
    flags += ["--history", cluster.new_history()]
    load = cluster.bench(cluster.options.registers, "--instances", 2, *flags)
    try:
        time.sleep(start + HEALTHY_S - time.time())
        began, ended = act()
        return cluster.report_of(load), began - start, ended - start
    finally:
        load.kill()


def reads(report: Any, began: float, ended: float) -> str:
    p99 = [second["p99_us"] / 1e3 for second in report["read_timeline"]]
    healthy, meanwhile = statistics.median(p99[1:HEALTHY_S]), p99[int(began) : int(ended) + 1]
    return (
        f"read p99 {healthy:.2f} ms before, then {statistics.median(meanwhile):.2f} in the median "
        f"second and {max(meanwhile):.2f} in the worst; {report['read']['failed']} reads failed"
    )


def largest(usage: Counter[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in usage.most_common(5))


def cpu_ms(task: Path) -> int:
    user, system = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) * 1000 // os.sysconf("SC_CLK_TCK")


def status_bytes(pid: int, field: str) -> int:
    return 1024 * int(re.findall(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def loopback_bytes() -> int:
    return int(re.findall(r"\blo:\s*(\d+)", Path("/proc/net/dev").read_text())[0])


def say(line: str) -> None:
    print(line, flush=True)


def parse_options() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--cases", nargs="*", choices=[*CASES, *OTHER_CASES], default=CASES, help=f"({' '.join(CASES)})")
    add("--registers", type=int, default=2_000_000, help="each takes 1 KB of memory (2000000)")
    add("--bytes", type=int, default=64, help="of each value; 0 is the customer's mix (64)")
    add("--shards", type=int, default=200, help="(200)")
    add("--nodes", type=int, default=5, help="8 or more have notaries (5)")
    add("--reads", type=int, default=10_000, help="a second (10000)")
    add("--writes", type=int, default=6_000, help="a second (6000)")
    add("--zipf", type=float, default=0.99, help="the load's skew; 0 is even (0.99)")
    add("--seconds", type=int, default=15, help="of load after each fault (15)")
    add("--cold", action="store_true", help="take a disk out of the page cache before a restart")
    add("--usage", action="store_true", help="show the ms of CPU and the MB of disk that each restart takes")
    add("--keep", type=Path, help="leave the cluster here, for a run with the same size and ports")
    add("--under", type=Path, help="where to keep the state otherwise (the temporary folder)")
    add("--base-port", type=int, default=23000, help="3 ports a node from here are used (23000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    options = parser.parse_args()
    options.registers -= 0 if options.bytes else options.registers % CUSTOMERS_REGISTERS
    if set(LAST_CASES) & set(options.cases if options.keep else options.cases[:-1]):
        parser.error("move and files change the cluster, so they must come last and cannot go with --keep")
    return options


if __name__ == "__main__":
    main()
