"""`SLOWLOG`, `PAWL.HOTKEYS` and the metric of watches at a proxy, through stock clients."""

import re
import socket
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis

from cluster import SHARDS, Cluster, Proxy, free_ports
from launcher import run

THRESHOLD = "slowlog-log-slower-than"


@pytest.fixture(params=[2, 3])
def client(secure: Cluster, tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[redis.Redis]:
    """Of a proxy that no other test uses."""
    with Proxy(secure, tmp_path, "--threads", "2") as proxy:
        yield redis.Redis(port=proxy.ports[0], protocol=request.param, client_name="app")


def port_of(client: redis.Redis) -> int:
    return int(client.get_connection_kwargs()["port"])


def test_an_entry_names_the_command_its_key_and_its_node_but_no_value(client: redis.Redis) -> None:
    assert client.config_get("slowlog*") == {THRESHOLD: "10000", "slowlog-max-len": "128"}
    client.config_set(THRESHOLD, 0)
    began = int(time.time())
    client.set("string", "secret")
    client.execute_command("DELIFEQ", "string", "secret")
    client.hset("hash", "secret", "secret")
    client.mget("k" * 130, "k" * 130, "k" * 130)
    pytest.raises(redis.RedisError, client.execute_command, "AUTH", "secret")

    entries = client.slowlog_get()
    pattern = r"(.*) \(asked node [0-4](, then node [0-4])*(; node [0-4] answered)?\)"
    commands = [re.fullmatch(pattern, it["command"].decode()) for it in entries]
    long = f"MGET {'k' * 128}... (2 more bytes) ... (2 more keys)"
    assert [it and it[1] for it in commands] == [long, "HSET hash", "DELIFEQ string", "SET string"]
    assert [it["id"] for it in entries] == [3, 2, 1, 0]
    for entry in entries:
        assert entry["start_time"] >= began and entry["duration"] > 0
        assert (entry["client_address"].decode(), entry["client_name"]) == (client.client_info()["addr"], b"app")
    # The other thread takes this connection, and has the same log.
    assert run("redis-cli", "-p", port_of(client), "SLOWLOG", "LEN") == "4\n"


def test_the_log_is_bounded_and_can_be_reset_and_turned_off(client: redis.Redis) -> None:
    client.config_set(THRESHOLD, 0)
    for number in range(130):
        client.get(str(number))
    assert (client.slowlog_len(), len(client.slowlog_get()), client.slowlog_get(0)) == (128, 10, [])
    assert [it["id"] for it in client.slowlog_get(-1)] == list(range(129, 1, -1))
    assert client.slowlog_reset()
    for threshold in (-1, 60_000_000):
        client.config_set(THRESHOLD, threshold)
        client.get("key")
    assert client.slowlog_len() == 0
    for bad in ("", "GET -2", "GET all", "LEN 1", "CLEAR"):
        pytest.raises(redis.ResponseError, client.execute_command, "SLOWLOG", *bad.split())
    for setting in ((THRESHOLD, "soon"), ("save", "1")):
        pytest.raises(redis.ResponseError, client.config_set, *setting)


def test_the_busiest_key_is_counted_for_each_read_though_they_share_rounds(client: redis.Redis) -> None:
    pipeline = client.pipeline(transaction=False)
    for number in range(1000):
        pipeline.get(f"cold:{number}" if number % 4 == 0 else "hot")
    pipeline.execute()
    words = run("redis-cli", "-p", port_of(client), "PAWL.HOTKEYS").split()
    found = dict(zip(words[::2], words[1::2], strict=True))
    assert len(words) == 8 and int(found.pop("per-second")) >= 75
    assert found == {"key": "hot", "shard": str(redis.crc.key_slot(b"hot") * SHARDS // 16384), "percent": "75"}


@pytest.mark.parametrize("command", ["SLOWLOG GET", "PAWL.HOTKEYS"])
def test_a_node_shows_no_user_the_keys_of_others(secure: Cluster, command: str) -> None:
    assert "ERR only a proxy answers" in run("redis-cli", "-p", secure.ports[0], *secure.login(), *command.split())


def test_a_proxy_counts_watched_keys_until_their_client_leaves(secure: Cluster, tmp_path: Path) -> None:
    def await_watches(count: int) -> None:
        deadline = time.monotonic() + 30
        while f"\npawl_proxy_watches {count}\n" not in urllib.request.urlopen(f"http://{metrics}/metrics").read().decode():
            assert time.monotonic() < deadline
            time.sleep(0.02)

    metrics = f"127.0.0.1:{free_ports(1)}"
    with Proxy(secure, tmp_path, "--metrics", metrics) as proxy, redis.Redis(port=proxy.ports[0], protocol=2) as client:
        key, cursor, *_ = client.execute_command("PAWL.WATCH", 60_000, "watched", 0)[0]
        await_watches(0)
        with socket.create_connection(("127.0.0.1", proxy.ports[0])) as watcher:
            watcher.sendall(b"PAWL.WATCH 600000 %s %s\r\n" % (key, cursor))
            await_watches(1)
        await_watches(0)
