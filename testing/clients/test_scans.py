"""SCAN and DBSIZE through redis-py, as a plain and as a cluster client."""

import pytest
import redis

from test_sockets import client_of


@pytest.mark.parametrize("kind", [redis.Redis, redis.RedisCluster])
def test_a_scan_gives_the_live_keys_that_match(server, kind, key):
    names = [f"{{{number}}}{key[1:-1]}:flag".replace("[", "").encode() for number in range(100)]
    with client_of(server, kind) as client:
        before = client.dbsize()
        assert all(client.set(name, "on") and client.set(name + b"s", "other") for name in names)
        assert sum(client.unlink(name) for name in names[:30]) == 30
        pattern = b"{[0-9]*" + names[0][2:]
        assert set(client.scan_iter(pattern, _type="string")) == set(names[30:])
        assert not list(client.scan_iter(pattern, _type="list"))
        assert client.dbsize() == before + 170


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
