"""redis-cli and redis-benchmark."""

import csv
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from cluster import Cluster, Proxy
from launcher import run
from test_sockets import client_of


def connection_flags(server):
    return ["-p", server.ports[0], *server.login()]


@pytest.mark.parametrize("flag", ["-2", "-3", "-c"])
def test_redis_cli(server, flag, key):
    script = f"PAWL.SET {key} 2 two\nPAWL.SET {key} 1 one\nINCR {key}\nPAWL.GET {key}\n"
    output = run("redis-cli", *connection_flags(server), flag, input=script)
    first_words = [line.split()[0] for line in output.splitlines() if line]
    assert first_words == ["OK", "STALE", "ERR", "2", "two"]


def test_redis_cli_as_a_pipe(server, key):
    script = "".join(f"SET {number}{key} {number}\n" for number in range(2000))
    output = run("redis-cli", *connection_flags(server), "--pipe", input=script)
    assert "errors: 0, replies: 2000" in output


@pytest.mark.parametrize("flags", [[], ["-P", 16], ["--cluster"]], ids=["plain", "piped", "cluster"])
def test_redis_benchmark(server, flags):
    if isinstance(server, Proxy) and "--cluster" in flags:
        pytest.skip("redis-benchmark refuses a cluster of one node")
    load = ["-t", "ping,set,get", "-n", 2000, "-r", 10_000, "-d", 64, "--csv"]
    output = run("redis-benchmark", *connection_flags(server), *load, *flags)
    rows = csv.DictReader(line for line in output.splitlines() if line.startswith('"'))
    assert [row["test"] for row in rows] == ["PING_INLINE", "PING_MBULK", "SET", "GET"]


def test_redis_cli_lists_and_sizes_the_keys(server, key):
    def cli(*words):
        return run("redis-cli", *connection_flags(server), *words)

    cli("SET", f"largest{key}", "x" * 4096)
    assert f"largest{key}" in cli("--scan", "--pattern", "larg?st*").splitlines()
    if isinstance(server, Proxy):
        assert "has 4096 bytes" in cli("--bigkeys")
    else:
        assert "Ask a proxy" in cli("DBSIZE")


def test_info_has_true_figures_where_redis_has_them(server):
    process = server.process if isinstance(server, Proxy) else server.processes[0]
    with client_of(server) as client:
        about = client.info("server")
        assert (about["process_id"], about["tcp_port"], about["arch_bits"]) == (process.pid, server.ports[0], 64)
        assert about["uptime_in_seconds"] < 3600 and abs(client.time()[0] - time.time()) < 60
        resident = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
        assert client.info("memory")["used_memory_rss"] == pytest.approx(resident, rel=0.5)
        counts = [client.info("stats")["total_commands_processed"] for _ in range(2)]
        assert counts[0] < counts[1] and client.info("clients")["connected_clients"] > 0
        own = client.client_info()
        assert own["user"] == client.acl_whoami() == ("writer" if server.ca else "default")
        assert own["lib-name"].startswith("redis-py") and own["addr"].startswith("127.0.0.1:")


def test_the_nodes_keyspaces_add_up_and_cluster_info_tells_of_an_outage(tmp_path):
    def eventually(is_true):
        deadline = time.monotonic() + 30
        while not is_true():
            assert time.monotonic() < deadline
            time.sleep(0.1)

    def cli(port, *words):
        return subprocess.run(["redis-cli", "-p", str(port), *words], capture_output=True, text=True).stdout

    with Cluster(tmp_path, secure=False) as cluster, client_of(cluster) as client:
        assert all(client.set(number, "value") for number in range(300)) and client.delete(0)
        eventually(lambda: sum(int(re.search(r"db0:keys=(\d+)", cli(port, "INFO"))[1]) for port in cluster.ports) == 299)
        assert "All 16384 slots covered" in cli(cluster.ports[0], "--cluster", "check", f"127.0.0.1:{cluster.ports[0]}")
        assert "cluster_state:ok" in cli(cluster.ports[0], "CLUSTER", "INFO")
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes)
        eventually(lambda: {"cluster_state:fail", "cluster_slots_fail:16384"} < set(cli(cluster.ports[0], "CLUSTER", "INFO").split()))
