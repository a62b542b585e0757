#!/usr/bin/env python3
"""Compares the switches of pawl_disk::trial on running clusters: trial.py OLD_BINARY CASE:CORES:VARIANT..."""

import contextlib
import itertools
import os
import sys
import time
from argparse import Namespace
from pathlib import Path

import clusters
import compare
from cases import CASES

switches = Path("trial.txt").resolve()
os.environ["PAWL_TRIAL"] = str(switches)
options = Namespace(
    pawl=Path("target/release/pawl").resolve(), baseline=Path(sys.argv[1]).resolve(), workers=None,
    scale=1, seconds=8, no_spin=False, base_port=11000, results=Path("out/trial/results"),
)
for cores, steps in itertools.groupby((it.split(":") for it in sys.argv[2:]), lambda it: it[1]):
    with contextlib.ExitStack() as stack:
        runs = {}
        for case, _, variant in steps:
            system = {"redis": "redis", "old": "baseline"}.get(variant, "pawl")
            switches.write_text(variant.replace(",", " "))
            if system not in runs:
                cluster = compare.new_cluster(options, system, clusters.Shape(cores_each=int(cores)))
                cluster.workers = None
                runs[system] = compare.Run(options, system, stack.enter_context(cluster))
                runs[system].preload()
                os.sync()
            time.sleep(0.6)
            it = CASES[case].run(runs[system])
            read, write, rate = it["read"], it["write"], it["served_per_s"]
            print(
                f"{case[:4]}{cores} {variant} {rate / 1000:.0f}k r{read['p50_us']}/{read['p99_us']}",
                f"w{write['p50_us']}/{write['p99_us']} c{it['server']['cores'] * 1e6 / rate:.1f}",
                *["WRONG"] * it["check"]["violations"],
            )
