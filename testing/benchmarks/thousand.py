#!/usr/bin/env python3
"""Runs 200 shards as 1,000 processes of one replica each, under load, then rolls 180 back."""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

import clusters
import tools
from clusters import RACK_SHARDS, SHARDS

REPLICAS = 5
RACK = [REPLICAS * shard + replica for shard in RACK_SHARDS for replica in range(3)]


class OneReplicaEach(clusters.Pawl):
    def bench_flags(self):
        """Like a cluster client, connect only to the nodes that the slot map names."""
        return ["--nodes", self.addresses()[0]]

    def _rack_placement(self):
        return [list(self.nodes[first : first + REPLICAS]) for first in self.nodes[::REPLICAS]]


def main():
    options = parse_options()
    folder = Path(tempfile.mkdtemp(dir=options.under))
    site = clusters.Site(folder / "cluster", options.base_port, *clusters.split_cores())
    shape = clusters.Shape(nodes=SHARDS * REPLICAS, rack=True)
    began = time.monotonic()
    with OneReplicaEach(site, shape, options.pawl or tools.pawl(), workers=1) as cluster:
        print(f"started and initialised in {time.monotonic() - began:.1f} s", flush=True)
        bench(cluster, "--preload", "--duration", 0, "--timeout", 30)
        snapshots = {node: site.folder / f"snapshot-{node}" for node in RACK}
        for node, snapshot in snapshots.items():
            shutil.copytree(cluster.state(node), snapshot)

        load = ["--rate", options.rate, "--pids", clusters.joined(cluster.pids())]
        bench(cluster, *load, "--pings", 1000)

        cluster.kill(*RACK)
        for node, snapshot in snapshots.items():
            shutil.rmtree(cluster.state(node))
            snapshot.rename(cluster.state(node))
        began = time.monotonic()
        cluster.start(*RACK)
        clusters.wait_until(cluster.is_whole, "the rack to recover")
        print(f"{len(RACK)} rolled-back replicas served after {time.monotonic() - began:.1f} s")
    folder.rmdir()


def bench(cluster, *flags):
    command = [cluster.binary, "bench", "--yes", *cluster.bench_flags(), *flags]
    if clusters.spawn(command, cluster.site.load_cores).wait() != 0:
        raise RuntimeError("the load failed, or got a wrong answer")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--rate", type=int, default=30_000, help="requests a second (30000)")
    add("--under", type=Path, help="where to keep 15 GB of state (the temporary folder)")
    add("--base-port", type=int, default=23000, help="3,000 ports from here are used (23000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
