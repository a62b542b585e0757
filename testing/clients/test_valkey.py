"""Sends the same commands to Pawl and to a real Valkey 9, and compares the replies."""

import itertools
import random
import socket
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest
import redis

from cluster import free_ports
from driver import Driver, Refused

VALKEY = Path(__file__).parent / ".valkey" / "bin" / "valkey-server"
pytestmark = pytest.mark.skipif(not VALKEY.exists(), reason="`run` installs Valkey only if it finds micromamba")

# K stands for a key, F for a field and V for a value.
COMMANDS = [
    *(" ".join(["SET K V", *it]) for count in range(3) for it in itertools.product(["NX", "xx", "GET", "IFEQ V"], repeat=count)),
    *["SET K V IFEQ", "SETNX K V", "SETNX K", "DELIFEQ K V", "DELIFEQ K", "DEL K", "UNLINK K"],
    *["GET K", "MGET K K", "STRLEN K", "EXISTS K K", "TYPE K", "TTL K"],
    *["HSET K F V", "HSET K F V F V F V", "HSET K F V F", "HMSET K F V F V", "HMSET K F", "HSETNX K F V"],
    *["HDEL K F", "HDEL K F F F", "HDEL K"],
    *["HGET K F", "HMGET K F F F", "HGETALL K", "HEXISTS K F", "HKEYS K", "HVALS K", "HLEN K"],
]


@pytest.fixture(scope="module")
def valkey(tmp_path_factory):
    port = free_ports(1)
    command = [VALKEY, "--bind", "127.0.0.1", "--port", str(port), "--save", "", "--dir", tmp_path_factory.mktemp("valkey")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert any("Ready to accept" in line for line in process.stdout)
        yield SimpleNamespace(ports=[port], ca=None, password=lambda _: None)
        process.kill()


@pytest.fixture(params=["insecure", "proxy"])
def pawl(request):
    return request.getfixturevalue(request.param)


def commands(key):
    """Each command on no value, on a string and on a hash, and then a random walk."""
    dice = random.Random(key)
    choices = {"K": [key], "F": ["key", "fence", "", "é"], "V": ["a", "", "é\r\n"]}
    states = [["DEL K"], ["SET K V"], ["DEL K", "HSET K F V F V"]]
    script = [step for command in COMMANDS for state in states for step in [*state, command, "GET K", "HGETALL K"]]
    for command in script + dice.choices(COMMANDS, k=500):
        yield [dice.choice(choices.get(word, [word])) for word in command.split()]


def without_advice(error):
    """Pawl says more than Valkey does about options that it cannot take."""
    return "syntax" if "syntax error" in error or "SET takes no options" in error else error


@pytest.mark.parametrize("mode", ["plain", "cluster"])
@pytest.mark.parametrize("library", ["redis-py", "ioredis"])
def test_a_library_gives_its_program_the_same_replies(valkey, pawl, library, mode, key):
    def reply(send, command):
        try:
            return send(*command)
        except Refused as error:
            return {"error": without_advice(str(error))}

    with Driver(library, pawl, mode) as ours, Driver(library, valkey, "plain") as theirs:
        for command in commands(key):
            assert reply(ours, command) == reply(theirs, command), command


@pytest.mark.parametrize("protocol", ["2", "3"])
def test_the_replies_have_the_same_bytes(valkey, pawl, protocol, key):
    def reply(connection, command):
        connection.sendall(b"".join(redis.Connection().pack_commands([command, ["ECHO", "end"]])))
        received = b""
        while not received.endswith(b"end\r\n"):
            received += connection.recv(65536) or pytest.fail("it hung up")
        return without_advice(received.decode())

    ours, theirs = (socket.create_connection(("127.0.0.1", it.ports[0]), timeout=10) for it in (pawl, valkey))
    with ours, theirs:
        assert all("proto" in reply(it, ["HELLO", protocol]) for it in (ours, theirs))
        for command in commands(key):
            assert reply(ours, command) == reply(theirs, command), command


def test_a_scan_by_type_and_the_keys_of_each_command_agree(valkey, pawl, key):
    def findings(server):
        with redis.Redis(port=server.ports[0]) as client:
            client.set(f"{key}string", "v")
            for name in ["hash", "emptied"]:
                client.hset(f"{key}{name}", "f", "v")
            client.hdel(f"{key}emptied", "f")
            pattern = key.replace("[", r"\[") + "*"
            scans = [sorted(client.scan_iter(pattern, _type=kind)) for kind in [None, "string", "hash", "list"]]
            assert list(map(len, scans)) == [2, 1, 1, 0]
            table, names = client.command(), {command.split()[0].lower() for command in COMMANDS}
            return scans, {name: [table[name][it] for it in ["arity", "first_key_pos", "last_key_pos", "step_count"]] for name in names}

    assert findings(pawl) == findings(valkey)
