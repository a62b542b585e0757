"""What stock clients see of `pawl proxy` alone. `test_libraries.py` and `test_redis_tools.py` use it too."""

import redis

from launcher import run


def test_the_slot_map_names_only_the_proxy(proxy):
    slots = run("redis-cli", "-p", proxy.ports[0], "CLUSTER", "SLOTS").split()
    assert slots[:-1] == ["0", "16383", "127.0.0.1", str(proxy.ports[0])]


def test_a_scan_finds_every_key(proxy, key):
    written, found, cursor = {f"{number}{key}".encode() for number in range(200)}, set(), None
    with redis.Redis(port=proxy.ports[0]) as client:
        assert all(client.set(name, "value") for name in written)
        while cursor != b"0":
            cursor, keys = client.execute_command("PAWL.SCAN", cursor or 0, "COUNT", 64)
            found.update(keys)
    assert written <= found


def test_a_scan_finds_one_merchants_keys_here_as_at_a_node(proxy, insecure, key):
    for server in [proxy, insecure]:
        written, found, cursor = {f"m:{key}:{number}".encode() for number in range(50)}, set(), 0
        with redis.Redis(port=server.ports[0]) as client:
            assert all(client.set(name, "value") for name in [*written, f"n:{key}:0"])
            for _ in range(4):
                cursor, keys = client.execute_command("PAWL.SCAN", cursor, "MATCH", f"m:{key}:*")
                found.update(keys)
        assert (cursor, found) == (b"0", written)
