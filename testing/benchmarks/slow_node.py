#!/usr/bin/env python3
"""Shows what one slow node does to read p99, on nine default nodes in three racks. Times are microseconds.

It needs what testing/bugs does, and $PAWL. The stock clients connect only to the other nodes.
All connections to the slow node pass through a relay, in the healthy runs too.
"""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "bugs"))
from rig import PAWL, Rig, ip, main, option
from summary import span

SLOW, LOAD_MACHINE = 0, 20
PROXY = "127.0.0.1:6379"
DELAYS_MS = [1, 10, 100, 1000]
Fault = Callable[[subprocess.Popen[bytes]], object]


def scenario(rig: Rig) -> bool:
    relays = rig.relay([*range(9), LOAD_MACHINE], [SLOW])
    rig.form("abcabcabc", shards=200)
    machine, clients = rig.machine(LOAD_MACHINE), rig.dir / "clients"
    rig.others.append(rig.spawn("proxy", [*machine, PAWL, "proxy", "--dir", rig.dir, "--listen", PROXY]))
    others = ",".join(f"{ip(node)}:{7000 + 3 * node}" for node in rig.nodes if node != SLOW)
    login = ["--tls-ca", clients / "ca.pem", "--password-file", clients / "writer.password"]
    ways = {
        "stock": ["--nodes", others, "--routing=plain", "--connections=200", *login],
        "library": ["--dir", rig.dir, "--instances=4"],
        "proxy": ["--dir", rig.dir, "--proxies", PROXY, "--connections=200"],
    }

    def bench(fault: Fault, *flags: object) -> tuple[int, int]:
        with open(rig.root / "report.json", "w+") as report:
            words = [*machine, PAWL, "bench", "--yes", "--json", "--merchants=20000", *flags]
            fault(load := rig.spawn("load", words, stdout=report))
            assert load.wait() == 0, rig.log("load")
            report.seek(0)
            read = json.load(report)["read"]
        return read["p99_us"], read["failed"]

    def slow_by(ms: int) -> Fault:
        def fault(load: subprocess.Popen[bytes]) -> None:
            # The load connects first.
            time.sleep(0.5)
            relays.round_trip = ms / 1000
            load.wait()
            relays.round_trip = 0

        return fault

    def pausing(load: subprocess.Popen[bytes]) -> None:
        while load.poll() is None:
            time.sleep(0.2)
            rig.pause(SLOW)
            time.sleep(0.3)
            rig.wake(SLOW)

    faults = {"healthy": slow_by(0), **{f"slow by {ms} ms": slow_by(ms) for ms in DELAYS_MS}, "pausing": pausing}
    bench(slow_by(0), *ways["stock"], "--preload", "--no-check", "--duration=0")
    flags = [f"--rate={option('rate', 10_000)}", "--warmup=1", f"--duration={option('seconds', 3)}"]
    runs: dict[tuple[str, str], list[tuple[int, int]]] = {(name, way): [] for name in faults for way in ways}
    for name, way in [*runs] * option("repeats", 3):
        assert rig.await_ready(*rig.nodes)
        runs[name, way].append(bench(faults[name], *ways[way], *flags))
    print(f"{'read p99 (failed)':18}", *(f"{way:24}" for way in ways))
    for name in faults:
        columns = ([*zip(*runs[name, way], strict=True)] for way in ways)
        print(f"{name:18}", *(f"{f'{span(p99)} ({sum(failed)})':24}" for p99, failed in columns))
    return False


main(scenario, seconds=3600)
