"""Starts Pawl, Redis Cluster and etcd on loopback, each node on cores of its own."""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import tools

sys.path.append(str(tools.ROOT / "testing"))
from launcher import PawlNodes, Servers, joined, output_of, spawn  # noqa: E402, F401

SHARDS = 200
COPIES = 5
RACK_NODES = [0, 1, 2]
RACK_SHARDS = range(60)


@dataclass(frozen=True)
class Shape:
    """Cases of the same shape can share a cluster."""

    nodes: int = 5
    tls: bool = False
    write_quorum: int = 4
    clone_safe: bool = False
    trust_single_copies: bool = False
    rack: bool = False
    # Three declared racks, in which the plan chooses the quorums.
    zones: bool = False
    # By default, as the plan chooses.
    notaries: int | None = None
    # By default, an equal share of the servers' cores.
    cores_each: int = 0
    # For Valkey. By default, one for each of a node's cores.
    io_threads: int = 0


@dataclass(frozen=True)
class Site:
    """What one cluster may use of the machine."""

    folder: Path
    base_port: int
    server_cores: list
    load_cores: list


def zone(node):
    return f"zone-{node % 3}"


def wait_until(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)


class Cluster(Servers):
    """Each node has cores of its own. A subclass also gives `bench_flags()`."""

    def __init__(self, site, shape):
        super().__init__(site.folder, site.base_port, shape.nodes)
        self.site = site
        self.shape = shape

    def __enter__(self):
        # This is what lets the scripts say --yes: whatever answers later is new, and their own.
        for port in range(self.port(0), self.port(len(self.nodes))):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    raise RuntimeError(f"port {port} is in use; choose others with --base-port")
        self.folder.mkdir(parents=True)
        return super().__enter__()

    def __exit__(self, error, *_):
        super().__exit__()
        if error is None:
            shutil.rmtree(self.folder)

    def cores(self, node):
        cores = self.site.server_cores
        share = min(self.shape.cores_each or len(cores), len(cores) // len(self.nodes))
        return cores[node * share : (node + 1) * share] if share else cores


class Pawl(Cluster, PawlNodes):
    def __init__(self, site, shape, binary, workers):
        super().__init__(site, shape)
        self.binary = binary
        self.node_flags = ["--workers", workers] if workers else []

    def form(self):
        flags = ["--shards", SHARDS]
        if self.shape.zones:
            flags += ["--racks", joined(map(zone, self.nodes))]
        else:
            flags += ["--write-quorum", self.shape.write_quorum]
        if self.shape.notaries is not None:
            flags += ["--notaries", self.shape.notaries]
        if not self.shape.tls:
            flags.append("--insecure-clients")
        if self.shape.clone_safe:
            flags.append("--clone-safe")
        if self.shape.trust_single_copies:
            flags.append("--trust-single-copies")
        if self.shape.rack:
            placement = self.folder / "placement.json"
            placement.write_text(json.dumps(self._rack_placement()))
            flags += ["--placement", placement]
        self.plan(*flags)
        super().form()

    def pawl(self, *arguments):
        """A thousand nodes take long to start."""
        return super().pawl(*arguments, timeout=None)

    def bench_flags(self):
        return ["--dir", self.dir]

    def login_flags(self) -> list[object]:
        clients = self.dir / "clients"
        return ["--tls-ca", clients / "ca.pem", "--password-file", clients / "writer.password"] * self.shape.tls

    def _rack_placement(self):
        """The rack holds three replicas of each of its shards, and nothing else."""
        others = [node for node in self.nodes if node not in RACK_NODES]
        placement = []
        for shard in range(SHARDS):
            ring = [others[(shard + step) % len(others)] for step in range(5)]
            replicas = RACK_NODES + ring[:2] if shard in RACK_SHARDS else ring
            placement.append(replicas[shard % 5 :] + replicas[: shard % 5])
        return placement


class Redis(Cluster):
    """No replicas and no persistence: the price of a cache."""

    def program(self, kind):
        return tools.redis(f"redis-{kind}")

    def command(self, node):
        return [
            *(self.program("server"), *self._listening(self.port(node))),
            *("--dir", self.folder, "--cluster-config-file", f"{node}.conf", "--appendonly", "no"),
        ]

    def form(self):
        def all_say(word, *command):
            answers = (output_of(*self._cli(), "-p", self.port(node), *command) for node in self.nodes)
            return all(word in (answer or "") for answer in answers)

        self._make_certificate()
        self.start(*self.nodes)
        wait_until(lambda: all_say("PONG", "PING"), "Redis to start")
        create = [*self._cli(), "--cluster", "create", *self.addresses(), "--cluster-yes"]
        subprocess.run(create, check=True, stdout=subprocess.DEVNULL)
        wait_until(lambda: all_say("cluster_state:ok", "CLUSTER", "INFO"), "Redis Cluster to form")

    def bench_flags(self):
        return ["--nodes", joined(self.addresses()), "--plain-writes", *["--tls-ca", self.folder / "ca.pem"] * self.shape.tls]

    def _listening(self, port: int) -> list[object]:
        tls = [
            *("--port", 0, "--tls-port", port, "--tls-replication", "yes", "--tls-cluster", "yes"),
            *("--tls-cert-file", self.folder / "server.pem", "--tls-key-file", self.folder / "server.key"),
            *("--tls-ca-cert-file", self.folder / "ca.pem", "--tls-auth-clients", "no"),
        ]
        return [
            *("--bind", "127.0.0.1", *(tls if self.shape.tls else ["--port", port])),
            *("--cluster-enabled", "yes", "--cluster-port", port + 1),
            *("--save", "", "--maxclients", 19_000, "--tcp-backlog", 4096),
        ]

    def _cli(self) -> list[str]:
        return [str(self.program("cli")), *["--tls", "--cacert", str(self.folder / "ca.pem")] * self.shape.tls]

    def _make_certificate(self) -> None:
        def make(name: str, *flags: str) -> None:
            key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
            files = ["-keyout", f"{name}.key", "-out", f"{name}.pem", "-subj", f"/CN={name}"]
            command = ["openssl", "req", "-x509", *key, *files, *flags]
            subprocess.run(command, cwd=self.folder, check=True, capture_output=True)

        make("ca")
        extensions = ["basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1"]
        make("server", "-CA", "ca.pem", "-CAkey", "ca.key", *(word for it in extensions for word in ("-addext", it)))


class Valkey(Redis):
    """The same, with an I/O thread for each of a node's cores."""

    def program(self, kind: str) -> Path:
        return tools.valkey(f"valkey-{kind}")

    def command(self, node: int) -> list[object]:
        return [*super().command(node), "--io-threads", self.io_threads(node)]

    def io_threads(self, node: int) -> int:
        """They spin, so nodes that share their cores get none to spare."""
        share = max(1, len(self.site.server_cores) // len(self.nodes))
        return min(self.shape.io_threads or share, len(self.cores(node)))


class ReplicatedValkey(Valkey):
    """As near to Pawl as Valkey comes. Each node leads one shard and has replicas of four others, each in a
    process of its own. Every copy flushes every write, and a write waits for all but one."""

    def command(self, node: int) -> list[object]:
        return self._server(node, node)

    def form(self) -> None:
        self._make_certificate()
        replicas = [((shard + step) % len(self.nodes), shard) for shard in self.nodes for step in range(1, COPIES)]
        self.start(*self.nodes)
        for node, shard in replicas:
            self.launch(f"{node}-{shard}", self._server(node, shard), self.cores(node))
        everyone = [*replicas, *zip(self.nodes, self.nodes)]

        def all_say(servers: list[tuple[int, int]], word: str, *command: str) -> bool:
            return all(word in self._ask(*server, *command) for server in servers)

        wait_until(lambda: all_say(everyone, "PONG", "PING"), "Valkey to start")
        create = [*self._cli(), "--cluster", "create", *self.addresses(), "--cluster-yes"]
        subprocess.run(create, check=True, stdout=subprocess.DEVNULL)
        for node, shard in replicas:
            ports = [self._port(shard, shard) + offset for offset in (0, 1)]
            self._ask(node, shard, "CLUSTER", "MEET", "127.0.0.1", *ports)
        for node, shard in replicas:
            command = ["CLUSTER", "REPLICATE", self._ask(shard, shard, "CLUSTER", "MYID").strip()]
            wait_until(lambda: all_say([(node, shard)], "OK", *command), "its primary")  # noqa: B023
        wait_until(lambda: all_say(replicas, "master_link_status:up", "INFO"), "the replicas")
        wait_until(lambda: all_say(everyone, "aof_rewrite_in_progress:0", "INFO"), "their logs")
        wait_until(lambda: all_say(everyone, "cluster_state:ok", "CLUSTER", "INFO"), "the cluster")

    def pids(self) -> list[int]:
        return [process.pid for process in self.processes.values()]

    def bench_flags(self) -> list[object]:
        # WAITAOF would wait for a report that each replica sends only once a second.
        return [*super().bench_flags(), "--after-write", f"WAIT {COPIES - 2} 0"]

    def _port(self, node: int, shard: int) -> int:
        return self.port(shard + len(self.nodes) * ((node - shard) % len(self.nodes)))

    def _server(self, node: int, shard: int) -> list[object]:
        folder, port = self.folder / f"{node}-{shard}", self._port(node, shard)
        folder.mkdir(exist_ok=True)
        return [
            *(self.program("server"), *self._listening(port), "--dir", folder),
            *("--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync-delay", 0),
            *("--io-threads", self.io_threads(node) if node == shard else 1),
        ]

    def _ask(self, node: int, shard: int, *command: object) -> str:
        return output_of(*self._cli(), "-p", self._port(node, shard), *command) or ""


class Etcd(Cluster):
    """Default settings, but for a quota that the customer's data fits in."""

    def command(self, node):
        members = joined(f"member-{other}={self.url(other, 2)}" for other in self.nodes)
        return [
            *(tools.etcd("etcd"), "--name", f"member-{node}", "--data-dir", self.state(node)),
            *("--listen-client-urls", self.url(node), "--advertise-client-urls", self.url(node)),
            *("--listen-peer-urls", self.url(node, 2), "--initial-cluster", members),
            *("--initial-advertise-peer-urls", self.url(node, 2)),
            *("--quota-backend-bytes", 8 << 30),
        ]

    def form(self):
        self.start(*self.nodes)
        wait_until(
            lambda: all(self.ask(node, "endpoint", "health") is not None for node in self.nodes),
            "etcd",
        )

    def ask(self, node, *command):
        return output_of(tools.etcd("etcdctl"), "--endpoints", self.url(node), *command)

    def state(self, node):
        return self.folder / f"member-{node}"

    def url(self, node, offset=1):
        return f"http://127.0.0.1:{self.port(node, offset)}"


class EtcdWithGateways(Etcd):
    def form(self):
        for node, address in enumerate(self.addresses()):
            command = [tools.etcd_gateway(), address, self.url(node)]
            self.launch(f"gateway-{node}", command, self.site.load_cores)
        super().form()

    def bench_flags(self):
        return ["--nodes", joined(self.addresses()), "--plain-writes", "--routing", "plain"]


def split_cores():
    """Five eighths for the servers, which on 32 cores is 2 for each of 9 nodes."""
    cores = sorted(os.sched_getaffinity(0))
    cut = max(1, len(cores) * 5 // 8)
    return cores[:cut], cores[cut:] or cores
