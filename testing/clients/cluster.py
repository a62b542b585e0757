"""A small cluster, and a proxy in front of one, as the tests want them."""

import os
import random
import socket
import shutil
import subprocess
import sys
import time
from pathlib import Path

from launcher import PawlNodes

ROOT = Path(__file__).parents[2]
BUILD = Path(os.environ.get("PAWL_BUILD") or Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug")
EXAMPLES = {
    "python": [sys.executable, ROOT / "examples" / "rotate_key.py"],
    "rust": [BUILD / "examples" / "rotate_key"],
}
NODES = 5
SHARDS = 10
BLOCK_OF_PORTS = 40
CLAIMS = []


class Cluster(PawlNodes):
    binary = BUILD / "pawl"

    def __init__(self, folder, secure, nodes=NODES, plan=()):
        super().__init__(folder, free_ports(3 * nodes), nodes)
        self.ca = str(self.dir / "clients" / "ca.pem") if secure else None
        self.ports = [self.port(node) for node in self.nodes]
        self.plan("--shards", SHARDS, *[] if secure else ["--insecure-clients"], *plan)

    def command(self, node):
        """These tests run the program that is deployed, and the Rust ones run `pawl node`."""
        return [BUILD / "pawl-node", "--dir", self.dir / f"node-{node}", *self.node_flags]

    def login(self):
        """The flags with which redis-cli and redis-benchmark get in."""
        flags = ["--tls", "--cacert", self.ca, "--user", "writer", "-a", self.password("writer")]
        return flags if self.ca else []

    def password(self, user):
        return self.ca and (self.dir / "clients" / f"{user}.password").read_text().strip()


class Proxy:
    """`pawl proxy`, given nothing of a cluster but its clients folder. It stands in for an insecure one."""

    ca = None

    def __init__(self, cluster, folder, *flags):
        self.dir = folder / "proxy"
        shutil.copytree(cluster.dir / "clients", self.dir / "clients")
        self.ports = [free_ports(1)]
        self.command = [BUILD / "pawl", "proxy", "--dir", self.dir, "--listen", f"127.0.0.1:{self.ports[0]}", *flags]

    def __enter__(self):
        log = self.dir / "log"
        with open(log, "w") as file:
            self.process = subprocess.Popen(self.command, stderr=file)
        while "join" not in log.read_text():
            assert self.process.poll() is None, log.read_text()
            time.sleep(0.02)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def login(self):
        return []

    def password(self, _):
        return None


def free_ports(count):
    """The first of a run of unused ports, below those that the Rust tests claim and the kernel hands out.

    It listens just below the run for as long as this process lives, which keeps other tests out even while a node is off.
    """
    assert count < BLOCK_OF_PORTS
    blocks = range(10_001, 19_000, BLOCK_OF_PORTS)
    for base in random.sample(blocks, len(blocks)):
        try:
            CLAIMS.append(socket.create_server(("127.0.0.1", base - 1)))
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            continue
    raise RuntimeError("no run of free ports")
