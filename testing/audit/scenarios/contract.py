"""The promises about single commands, which need no faults."""

import redis

from client import FAILURES, connect, login, scan
from trial import LOADED_PROXIES, scenario

SECRET = b"a value that no disk may show"
REFUSED = [
    ["SET", "limits", b"x" * 4097],
    ["SET", b"k" * 513, "x"],
    ["SET", "limits", "x", "NX", "XX"],
    ["SET", "limits", "x", "XX", "PX", 100],
    ["SET", "limits", "x", "EX", 100],
    ["HSET", "limits", "field", "x"],
    ["GETSET", "limits", "x"],
    ["APPEND", "limits", "x"],
    ["EXPIRE", "limits", 0],
    ["INCR", "counter"],
    ["MULTI"],
    ["EVAL", "return 1", 0],
    ["FLUSHALL"],
    ["PAWL.SET", "limits", 0, "x"],
    ["PAWL.SET", "limits", -1, "x"],
    ["PAWL.SET", "limits", 2**63, "x"],
    ["PAWL.SET", "limits", 1, b"x" * 4097],
    ["PAWL.DEL", "limits", 0],
    ["DEL", "limits", b"k" * 513],
    ["MGET", *range(1025)],
]


@scenario("Limits, unsupported commands, listings, logins and sealed disks are as documented", "w4 zones")
def contract(trial, host):
    """Limits, unsupported commands, versions, listings, logins and sealing."""
    target = trial.target
    for ways in ((0, 1), LOADED_PROXIES[:2]):
        for protocol in (2, 3):
            one, other = (connect(target, way, protocol=protocol) for way in ways)
            check_commands(trial, one, other, f"versions {protocol} {ways}")
        check_listings(trial, host, one)

    trial.require(host.operate("user", "add", "narrow", "--role=reader", "--prefix=list:{a}"), "a user can be added")
    narrow = connect(target, 0, **login(target, "narrow"))
    trial.expect(set(scan(narrow, "list:*")) == {b"list:{a}*1", b"list:{a}:2"}, "a user lists only its own prefixes")
    trial.expect(fails(narrow, "GET", "list:{b}:1"), "a user reads only its own prefixes")
    reader = login(target, "reader")
    trial.expect(connect(target, 2, **reader).get("limits") == SECRET, "a reader can read")
    for who, settings in {
        "a reader": reader,
        "a wrong password": {"password": "guess"},
        "no password": {"username": None, "password": None},
        "no TLS": {"connection_class": redis.Connection},
    }.items():
        trial.expect(fails(connect(target, 2, **settings), "SET", "limits", "x"), f"{who} cannot write")
    trial.expect(fails(connect(target, 2, username=None, password=None), "GET", "limits"), "a stranger cannot read")
    trial.expect(connect(target, 3).get("limits") == SECRET, "refused logins wrote nothing")

    disks = b"".join(path.read_bytes() for path in host.snapshot().glob("*/*"))
    trial.expect(disks and SECRET not in disks and target["prefix"].encode() not in disks, "disks show no key or value")
    trial.sweep(trial.entrances())


def check_listings(trial, host, link):
    keys = [b"list:{a}*1", b"list:{a}:2", b"list:{b}:1", b"list:untagged", b"list"]
    for key in keys:
        link.set(key, "x")
    link.delete(keys[1])
    for pattern, count in (("list*", 5), ("list:*", 4), ("list:{*", 3), ("list:{a}*", 2), (r"list:{a}\**", 1)):
        trial.expect(sorted(scan(link, pattern)) == sorted(keys[:count]), f"{pattern} lists its keys, once each")
    for pattern in ("list", "*list", "l?st*", "l[i]st*", "l*t*"):
        trial.expect(fails(link, "PAWL.SCAN", 0, "MATCH", pattern), f"{pattern} is refused")
    cold = [key for key in scan(link, f"{trial.target['prefix']}:{{cold*") if key.endswith(b"kept")]
    trial.expect(len(cold) == trial.target["registers"] // 4, "a prefix with no whole tag lists every shard")
    lines = host.ask("export", "--prefix=list:{b").stdout.splitlines()
    trial.expect(len(lines) == 1 and '"list:{b' in lines[0], "an export takes a prefix")


def check_commands(trial, one, other, versioned):
    one.set("limits", SECRET)
    for command in REFUSED:
        trial.expect(fails(one, *command, error=redis.ResponseError), f"{command!r:.60} is refused")
        trial.expect(other.mget("limits", "counter") == [SECRET, None], f"{command!r:.60} writes nothing")
        one.connection_pool.disconnect()  # After MULTI, a connection refuses everything.

    key, value = bytes(range(256)) * 2, bytes(range(256)) * 16
    trial.expect(one.set(key, value) and other.get(key) == value, "the largest binary key and value fit")
    trial.expect(one.set(key, b"") and other.get(key) == b"", "an empty value is not nil")
    trial.expect(other.exists(key, key, "counter") == 2, "EXISTS counts as in Redis")
    trial.expect([one.delete(key, "counter"), other.delete(key)] == [1, 0], "DEL counts what it saw")
    trial.expect(len(other.mget(range(1024))) == 1024, "a command takes 1,024 keys")

    key, top = versioned, 2**63 - 1
    trial.expect(other.execute_command("PAWL.GET", key) == [0, None], "a new register has version 0")
    for client in (one, other):
        trial.expect(not fails(client, "PAWL.DEL", key, top), "the highest version can be written, and re-sent")
    for command in (["SET", key, "x"], ["DEL", key], ["PAWL.SET", key, top, "x"], ["PAWL.SET", key, top - 1, "x"]):
        error = str(fails(one, *command))
        trial.expect(error.startswith("STALE") and str(top) in error, f"{command} gets STALE and the version")
    trial.expect(other.execute_command("PAWL.GET", key) == [top, None], "a deleted register keeps its version")


def fails(client, *command, error=FAILURES):
    try:
        client.execute_command(*command)
    except error as failure:
        return failure
    return None
