"""SCAN and DBSIZE through redis-py, as a plain and as a cluster client."""

import socket

import pytest
import redis

from cluster import Cluster
from driver import Driver, Refused
from test_sockets import client_of


@pytest.mark.parametrize("kind", [redis.Redis, redis.RedisCluster])
def test_a_scan_gives_the_live_keys_that_match(server, kind, key):
    names = [f"{{{number}}}{key[1:-1]}:flag".replace("[", "").encode() for number in range(100)]
    with client_of(server, kind) as client:
        assert all(client.set(name, "on") and client.set(name + b"s", "other") for name in names)
        assert sum(client.unlink(name) for name in names[:30]) == 30
        pattern = b"{[0-9]*" + names[0][2:]
        assert set(client.scan_iter(pattern, _type="string")) == set(names[30:])
        assert not list(client.scan_iter(pattern, _type="list"))


def test_a_cluster_client_gets_no_multiple_of_the_count(fresh):
    with client_of(fresh) as plain:
        assert all(plain.set(number, "on") for number in range(200)) and plain.unlink(*range(30)) == 30
        assert len(set(plain.scan_iter())) == 170
        pytest.raises(redis.ResponseError, plain.dbsize).match("Ask a proxy")
    with client_of(fresh, redis.RedisCluster) as client, pytest.raises(redis.ResponseError, match="Ask a proxy"):
        client.dbsize(target_nodes=client.PRIMARIES)
    with Driver("redis-rs", fresh, "cluster") as send, pytest.raises(Refused, match="Ask a proxy"):
        send("DBSIZE")


def test_nor_does_one_whose_map_came_through_a_load_balancer(tmp_path):
    with Cluster(tmp_path, secure=False) as cluster:
        with socket.create_connection(("127.0.0.1", cluster.ports[0]), source_address=("127.0.0.2", 0)) as balancer:
            balancer.sendall(b"SET key value\r\nCLUSTER SLOTS\r\nQUIT\r\n")
            balancer.makefile("rb").read()
        for port in cluster.ports:
            pytest.raises(redis.ResponseError, redis.Redis(port=port).dbsize).match("Ask a proxy")


@pytest.mark.parametrize("kind", [redis.Redis, redis.RedisCluster])
def test_a_proxy_counts_for_any_client(proxy, kind, key):
    with client_of(proxy, kind) as client:
        before = client.dbsize()
        assert all(client.set(f"{key}{number}", "on") for number in range(20)) and client.unlink(f"{key}0")
        assert client.dbsize() == before + 19


def test_a_scan_is_right_while_a_node_is_down_and_as_it_returns(fresh):
    names = [b"%d" % number for number in range(200)]
    with client_of(fresh) as client:
        assert all(client.set(name, "old") for name in names[:100])
        fresh.kill(1)
        assert client.delete(*names[:100]) == 100
        assert all(client.set(name, "new") for name in names[100:])
        assert sorted(client.scan_iter()) == names[100:]
        fresh.start(1)
        assert sorted(client.scan_iter()) == names[100:]
