#!/usr/bin/env python3
"""Measures what a cell's checks cost: a default cluster, against one that is planned with --trust-single-copies.

Each run has a new cluster to itself, since an idle one's probes would slow both alike. Times are microseconds.
"""

import argparse
import functools
import signal
import sys
import tempfile
from pathlib import Path

import clusters
import paired
import tools

BASE_PORT = 24_000
WAYS = {"stock": ["--connections=2000"], "library": ["--instances=4"]}


def run(options: argparse.Namespace, way: str, trust_single_copies: bool) -> paired.Figures:
    shape = clusters.Shape(options.nodes, tls=True, zones=True, trust_single_copies=trust_single_copies)
    with tempfile.TemporaryDirectory() as folder:
        site = clusters.Site(Path(folder) / "cluster", BASE_PORT, *clusters.split_cores())
        with clusters.Pawl(site, shape, options.pawl or tools.pawl(), None) as cluster:
            paired.preload(cluster)
            return paired.measure(cluster, options.rate, options.seconds, *WAYS[way])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("ways", nargs="+", choices=WAYS)
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    add("--nodes", type=int, default=9, help="in three racks (9)")
    add("--rate", type=int, default=63_000, help="requests a second (63000)")
    add("--rounds", type=int, default=30, help="of three runs each (30)")
    add("--seconds", type=int, default=3, help="measured in each run (3)")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    for way in options.ways:
        print(way, flush=True)
        paired.compare(functools.partial(run, options, way, True), functools.partial(run, options, way, False), options.rounds)


if __name__ == "__main__":
    main()
