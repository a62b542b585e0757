"""Checks Pawl's promises from outside, through stock clients, proxies and the command line. Exits 1 if any is broken.

With no command, it tests its own checker and then runs every scenario on this machine.
`record`, `mark`, `sweep` and `check` are for a cluster elsewhere; run them all on one machine.
"""

import argparse
import json
import multiprocessing.connection
import os
import shutil
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

import scenarios  # noqa: F401 (importing it lists them)
from history import SECOND, Folder, Mark, entrances, now
from judge import MARKS, Verdict
from layouts import LAYOUTS
from network import PORTS
from recorder import Recorder, describe_target
from table import table
from trial import SCENARIOS, Trial

ROOT = Path(__file__).resolve().parents[2]


def local(options):
    if not unittest.main(None, argv=["audit", "test_checker", "test_conditions", "test_watching"], exit=False).result.wasSuccessful():
        return False
    if not options.pawl:
        subprocess.run(["cargo", "build", "--release", "--locked", "--bin", "pawl"], cwd=ROOT, check=True)
    options.out = options.out.resolve()
    options.out.mkdir(parents=True)
    # A copy, so that a build cannot change it in the middle of a run, and a failure can be tried again on it.
    options.pawl = Path(shutil.copy(options.pawl or ROOT / "target/release/pawl", options.out))
    began, results = time.monotonic(), []
    for result in play_all(chosen(options.scenarios), options):
        report(result["folder"], result)
        results.append(result)
    (options.out / "table.md").write_text(text := table(results))
    failed = [result["folder"] for result in results if not result["passed"]]
    print(f"\n{text}\n{len(results) - len(failed)} of {len(results)} passed in {time.monotonic() - began:.0f} s.")
    print(f"The records are in {options.out}.", *failed, sep="\n  ")
    return not failed


def chosen(names):
    """The pairs of a scenario and a layout that `names` stand for."""
    pairs = [(name, layout) for name, scenario in SCENARIOS.items() for layout in scenario.layouts]
    if unknown := set(names) - {word for pair in pairs for word in (*pair, ":".join(pair))}:
        sys.exit(f"There is no scenario or layout called {', '.join(unknown)}. See --help.")
    return [pair for pair in pairs if not names or {*pair, ":".join(pair)} & set(names)]


def play_all(pairs, options):
    """Plays several trials at once. Each has a process, a share of the cores and a range of ports to itself."""
    cores = sorted(os.sched_getaffinity(0))
    jobs = min(len(pairs), max(1, len(cores) // options.cores))
    waiting, free, running = list(pairs), list(range(jobs)), {}
    try:
        while waiting or running:
            while waiting and free:
                job, (name, layout) = free.pop(), waiting.pop(0)
                folder = Folder(options.out / f"{name}-{layout}")
                process = multiprocessing.Process(target=play, args=(folder, name, layout, options, job, cores[job::jobs]))
                process.start()
                running[process.sentinel] = process, job, folder
            for sentinel in multiprocessing.connection.wait(running):
                process, job, folder = running.pop(sentinel)
                free.append(job)
                yield folder.result()
    finally:
        for process, _, _ in running.values():
            process.terminate()


def play(folder, name, layout, options, job, cores):
    os.sched_setaffinity(0, cores)
    options.base_port += PORTS * job
    result = Trial(folder, options, layout, SCENARIOS[name]).run()
    folder.save_result(result | {"folder": folder.path.name, "scenario": name, "layout": layout})


def record(options):
    folder = Folder(options.folder)
    target = describe_target(options.addresses, options.proxies, options.shards, options.credentials, options)
    folder.create(target)
    recorder = Recorder(folder, options.processes, entrances(target)[len(options.addresses) :])
    recorder.start()
    print("Recording; faults may begin.", flush=True)
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline and not (folder.path / "stop").exists():
        time.sleep(0.2)
    recorder.stop()
    missed = recorder.sweep(options.sweep or entrances(target))
    print(f"The last sweep left {missed} reads unanswered.")
    return check(options) and not missed


def mark(options):
    start = now() + int(options.after * SECOND)
    Folder(options.folder).mark(
        Mark(options.kind, start, start + int(options.seconds * SECOND), options.nodes, options.shards)
    )
    return True


def sweep(options):
    missed = Recorder(Folder(options.folder), 0, []).sweep(options.nodes)
    print(f"The sweep left {missed} reads unanswered.")
    return not missed


def check(options):
    folder = Folder(options.folder)
    result = Verdict(folder.ops(), folder.marks(), folder.target()).summary()
    result["passed"] = not result["violations"]
    folder.save_result(result, "verdict.json")
    report(folder.path.name, result)
    return result["passed"]


def report(name, result):
    print(
        f"{'pass' if result['passed'] else 'FAIL'}  {name}: {result['operations']:,} operations,",
        f"{result['registers_not_linearizable']} registers not linearizable, healed in {result['seconds_to_heal']} s",
    )
    for violation in [] if result["passed"] else result["violations"]:
        print(f"      {violation['reason']}", *map(json.dumps, violation["record"][:12]), sep="\n        ")
    sys.stdout.flush()


def address(text):
    host, _, port = text.rpartition(":")
    return host, int(port)


def entrance(text):
    return text if text.startswith("proxy") else int(text)


def parse():
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--processes", type=int, default=4, help="recording processes (4)")
    load.add_argument("--registers", type=int, default=4000, help="cold registers (4000)")

    top = argparse.ArgumentParser("testing/audit/run", description=__doc__, parents=[load])
    top.set_defaults(command=local)
    top.add_argument(
        "--only",
        dest="scenarios",
        nargs="+",
        default=[],
        metavar="NAME",
        help=f"a SCENARIO:LAYOUT, or either alone. Scenarios: {', '.join(SCENARIOS)}. Layouts: {', '.join(LAYOUTS)}",
    )
    top.add_argument("--seconds", type=float, default=30, help="length of the scenarios that draw faults (30)")
    top.add_argument("--seed", type=int, default=1, help="chooses victims and faults, but not the timing (1)")
    top.add_argument("--pawl", type=Path, help="the binary to test (builds this tree)")
    top.add_argument("--cores", type=int, default=4, help="for each trial; as many run at once as fit (4)")
    top.add_argument("--base-port", type=int, default=20000, help=f"each trial that runs takes {PORTS} (20000)")
    top.add_argument("--out", type=Path, default=ROOT / time.strftime("out/audit-%Y%m%d-%H%M%S"), help="a new folder")
    commands = top.add_subparsers()

    def command(function, text, *parents):
        parser = commands.add_parser(function.__name__, help=text, description=text, parents=parents)
        parser.set_defaults(command=function)
        parser.add_argument("folder", type=Path, help="where the history is kept")
        return parser

    parser = command(record, "put recorded load on a running cluster, then check it", load)
    addresses = {"type": address, "nargs": "+", "metavar": "HOST:PORT"}
    parser.add_argument("--addresses", **addresses, required=True, help="from node 0 on, with any that will be added")
    parser.add_argument("--proxies", **addresses, default=[], help="they are then called proxy0, proxy1 and so on")
    parser.add_argument("--pawl", type=Path, help="also use this binary's get, set and del; needs --credentials")
    parser.add_argument("--sweep", type=entrance, nargs="+", help="nodes and proxies that read all at the end (all)")
    parser.add_argument("--shards", type=int, required=True, help="as planned")
    parser.add_argument("--credentials", metavar="D/clients", help="leave out for --insecure-clients")
    parser.add_argument("--seconds", type=float, default=120, help="or until FOLDER/stop exists (120)")

    parser = command(mark, "say what must hold from now on, by this machine's clock")
    parser.add_argument("kind", choices=MARKS, help="; ".join(f"{kind}: {text}" for kind, text in MARKS.items()))
    parser.add_argument("--seconds", type=float, default=5, help="for how long; healed ignores it (5)")
    parser.add_argument("--after", type=float, default=0, help="begin this many seconds from now (0)")
    parser.add_argument("--nodes", type=entrance, nargs="+", help="only for plain clients of these nodes and proxies")
    parser.add_argument("--shards", type=int, nargs="+", help="only for these shards")

    parser = command(sweep, "read every cold register now, before the load overwrites what a fault has lost")
    parser.add_argument("--nodes", type=entrance, nargs="+", default=[0], help="through these nodes or proxies (0)")

    command(check, "judge a recorded history again")
    return top.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are ended too.
    options = parse()
    sys.exit(0 if options.command(options) else 1)
