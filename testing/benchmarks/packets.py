#!/usr/bin/env python3
"""Counts the TCP segments that a node sends, where nine default nodes in three racks are 2 ms apart.

It needs what testing/bugs does, and $PAWL. All the load goes to that node, and its replies are counted too.
"""

import json
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "bugs"))
from rig import PAWL, Rig, ip, main, option, sh

NODES, LOAD_MACHINE = range(9), 20
RATES = {"customer": 4000, "small-writes": 1000}


def scenario(rig: Rig) -> bool:
    rig.relay(NODES, NODES).round_trip = option("round-trip-ms", 2.0) / 1000
    rig.form("abcabcabc", shards=200)
    clients = rig.dir / "clients"
    bench = [
        *(*rig.machine(LOAD_MACHINE), PAWL, "bench", "--yes", "--json", "--merchants=2000", "--pings=0"),
        *("--tls-ca", clients / "ca.pem", "--password-file", clients / "writer.password"),
        *("--nodes", f"{ip(0)}:7000", "--routing=plain", "--connections=200", "--warmup=1", "--duration=4"),
    ]

    def segments() -> int:
        lines = sh(*rig.machine(0), "cat", "/proc/net/snmp").splitlines()
        names, values = (line.split() for line in lines if line.startswith("Tcp:"))
        return int(values[names.index("OutSegs")])

    # The workloads share keys, and one that reads would not know the other's values. So they do not take turns.
    for workload, rate in sorted([*RATES.items()] * option("repeats", 3)):
        with open(rig.root / "report.json", "w+") as output:
            file = Path(__file__).parents[1] / "workloads" / f"{workload}.toml"
            load = rig.spawn("load", [*bench, "--workload", file, f"--rate={rate}"], stdout=output)
            time.sleep(2)
            before, began = segments(), time.monotonic()
            time.sleep(2)
            each_second = (segments() - before) / (time.monotonic() - began)
            assert load.wait() == 0, rig.log("load")
            output.seek(0)
            report = json.load(output)
        medians = (f"{kind} p50 {report[kind]['p50_us']} µs" for kind in ("read", "write") if report[kind]["served"])
        print(f"{workload}: {each_second / rate:.2f} segments a request", *medians, sep=", ", flush=True)
    return False


main(scenario, seconds=600)
