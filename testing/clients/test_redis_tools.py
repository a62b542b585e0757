"""redis-cli and redis-benchmark."""

import csv

import pytest

from cluster import Proxy
from launcher import run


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
