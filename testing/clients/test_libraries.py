"""Each library, in plain and in cluster mode, with and without TLS and a password, and through the proxy."""

import pytest
import redis

from driver import LIBRARIES, Driver, Refused

each_library = pytest.mark.parametrize("library", LIBRARIES)
each_mode = pytest.mark.parametrize("mode", ["plain", "cluster"])


@each_library
@each_mode
def test_every_command(server, library, mode, key):
    plain, versioned = f"{key}:plain", f"{key}:versioned"
    with Driver(library, server, mode) as send:
        assert send("GET", plain) is None
        assert send("SET", plain, "line\r\n\0é") == "OK"
        assert send("PAWL.SET", versioned, 8, "eight") == "OK"
        assert send("MGET", plain, key, versioned) == ["line\r\n\0é", None, "eight"]
        assert send("EXISTS", plain, key, versioned) == 2
        for command, error in [
            (["PAWL.SET", versioned, 7, "seven"], "STALE"),
            (["SET", versioned, "plain"], "STALE"),
            (["SET", plain, "x" * 100_000], "too large"),
            (["SET", plain, "x", "EX", 5], "no options"),
        ]:
            with pytest.raises(Refused, match=error):
                send(*command)
        assert send("PAWL.GET", versioned) == [8, "eight"]
        assert send("PAWL.DEL", versioned, 9) == "OK"
        assert send("PAWL.GET", versioned) == [9, None]
        assert send("PAWL.HSET", versioned, 10, "key", "ten", "fence", "on") == "OK"
        assert send("HMGET", versioned, "fence", "other") == ["on", None]
        assert send("PAWL.HGETALL", versioned)[0] == 10
        assert send("DEL", plain, key) == 1


@each_library
@each_mode
def test_a_large_version_is_read_exactly(server, library, mode, key):
    with Driver(library, server, mode) as send:
        for version in [2**53 - 1, 2**53 + 1, 2**63 - 1]:
            assert send("PAWL.SET", key, version, "value") == "OK"
            assert int(send("PAWL.GET", key)[0]) == version


@each_library
@each_mode
def test_a_reader_cannot_write(secure, library, mode, key):
    with Driver(library, secure, mode, user="reader") as send:
        with pytest.raises(Refused, match="NOPERM"):
            send("PAWL.SET", key, 1, "value")
        assert send("GET", key) is None


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("kind", [redis.Redis, redis.RedisCluster])
@pytest.mark.parametrize("server", ["insecure", "proxy"], indirect=True)
def test_a_long_pipeline_keeps_each_keys_order(server, kind, protocol, key):
    with kind("127.0.0.1", server.ports[0], protocol=protocol) as client:
        pipeline = client.pipeline(transaction=False)
        for number in range(1000):
            name = f"{{{number % 100}}}{key}"
            pipeline.set(name, number).get(name)
        assert pipeline.execute()[1::2] == [b"%d" % number for number in range(1000)]


def test_a_transaction_writes_nothing(insecure, key):
    with redis.Redis(port=insecure.ports[0]) as client:
        with pytest.raises(redis.ResponseError, match="no transactions"):
            client.pipeline().set(key, "value").execute()
        assert client.get(key) is None


def test_a_stranger_is_kept_out(secure):
    tls = dict(port=secure.ports[0], ssl=True, ssl_ca_certs=secure.ca, retry=None)
    for login in [{}, dict(username="writer", password=secure.password("reader"))]:
        with pytest.raises(redis.AuthenticationError):
            redis.Redis(**tls, **login).get("key")
    with pytest.raises((redis.ConnectionError, redis.InvalidResponse)):
        redis.Redis(port=secure.ports[0], password=secure.password("writer"), retry=None).ping()
