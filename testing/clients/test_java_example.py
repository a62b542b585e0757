"""The example for Jedis, which no package of Debian has. Set $JEDIS to a class path with Jedis 7.5 and its dependencies."""

import os
import subprocess

import pytest
import redis

from cluster import ROOT


@pytest.mark.skipif("JEDIS" not in os.environ, reason="it needs $JEDIS")
def test_a_rotation_keeps_a_field_that_is_not_text(proxy):
    client, salt = redis.Redis(port=proxy.ports[0]), bytes(range(0x78, 0x88))
    client.execute_command("PAWL.HSET", "m:acme", 1, "key", "first", "salt", salt)
    example = [ROOT / "examples/RotateKey.java", f"127.0.0.1:{proxy.ports[0]}"]
    subprocess.run(["java", "-cp", os.environ["JEDIS"], *example], check=True, timeout=60)
    assert client.hmget("m:acme", "salt", "fence") == [salt, b"fence-3"]
