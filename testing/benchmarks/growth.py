#!/usr/bin/env python3
"""Measures peak throughput as one cluster grows and shrinks, with each node held to one core."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import clusters
import tools
from clusters import joined, zone

DEPTH = 16


class Growing(clusters.Pawl):
    """Node I has core I of the servers' to itself, whatever the cluster's size."""

    def cores(self, node):
        return [self.site.server_cores[node]]

    def grow(self, size):
        for node in range(self.nodes.stop, size):
            self.pawl("add", "--rack", zone(node))
            self.start(node)
        self.nodes = range(size)
        self.pawl("rebalance", "--yes")

    def shrink(self, size):
        self.pawl("retire", "--yes", "--node", joined(self.nodes[:-size]))
        self.nodes = self.nodes[-size:]


def main():
    options = parse_options()
    first, most, last = options.nodes
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= most:
        raise SystemExit(f"{most} nodes and a load need more than {len(cores)} cores: see --nodes")
    folder = Path(tempfile.mkdtemp(dir=options.under))
    site = clusters.Site(folder / "cluster", options.base_port, cores[:most], cores[most:])
    shape = clusters.Shape(nodes=first, zones=True)
    with Growing(site, shape, options.pawl or tools.pawl(), None) as cluster:
        bench(cluster, options, "--preload", "--duration", 0)
        measure(cluster, options)
        for move, size in [(cluster.grow, most), (cluster.shrink, last)]:
            began = time.monotonic()
            move(size)
            print(f"moved to {size} nodes in {time.monotonic() - began:.1f} s, with no load")
            measure(cluster, options)
    folder.rmdir()


def measure(cluster, options):
    """The cores say whether the nodes were the limit, or the load."""
    load_cores = len(cluster.site.load_cores)
    # A node is at its peak only with a full queue, so the requests in flight grow with the cluster.
    connections = options.in_flight * len(cluster.nodes) // DEPTH
    ways = {
        "stock": ["--connections", connections, "--pipeline", DEPTH],
        "library": ["--instances", DEPTH, "--pipeline", connections],
    }
    for way, flags in ways.items():
        for _ in range(options.runs):
            report = json.loads(
                bench(cluster, options, *flags, "--closed-loop", "--threads", load_cores, "--json")
            )
            costs = report["costs"]
            print(
                f"{len(cluster.nodes)} nodes, {way}: {report['served_per_s']:,.0f} requests/s, "
                f"{report['read']['failed'] + report['write']['failed']} failed; "
                f"nodes used {costs['nodes']['cores']:.1f} cores, "
                f"the busiest {max(filter(None, costs['nodes']['cores_of_each'])):.2f}, "
                f"and the load {costs['load']['cores']:.1f} of {load_cores}",
                flush=True,
            )


def bench(cluster, options, *flags):
    workload = ["--workload", options.workload] if options.workload else []
    command = [cluster.binary, "bench", "--yes", *cluster.bench_flags(), *workload, *flags]
    load = clusters.spawn(command, cluster.site.load_cores, stdout=subprocess.PIPE)
    output, _ = load.communicate()
    if load.returncode != 0:
        raise RuntimeError(f"the load failed, or got a wrong answer: {output.decode()}")
    return output


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    sizes = ("FIRST", "MOST", "LAST")
    add("--nodes", type=int, nargs=3, default=[10, 20, 12], metavar=sizes, help="(10 20 12)")
    add("--runs", type=int, default=3, help="of each way, at each size (3)")
    add("--in-flight", type=int, default=1600, help="requests for each node (1600)")
    add("--workload", type=Path, help="a file of changes to the customer's workload")
    add("--under", type=Path, help="where to keep 20 GB of state (the temporary folder)")
    add("--base-port", type=int, default=23000, help="3 ports a node from here are used (23000)")
    add("--pawl", type=Path, help="a built binary to use (this tree's, built now)")
    return parser.parse_args()


if __name__ == "__main__":
    main()
