"""A stock redis-py client, with re-sending off, that writes down every command and its answer."""

import json
import re
import subprocess
import time
import zlib
from pathlib import Path
from typing import NamedTuple

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import (
    ClusterDownError,
    ClusterError,
    OutOfMemoryError,
    RedisClusterException,
    TryAgainError,
)
from redis.retry import Retry

from history import FIELDS, Op, now
from pawl_tls import trusting_only

FAILURES = (redis.RedisError, RedisClusterException, OSError)
NO_REPLY = (redis.ConnectionError, redis.TimeoutError, RedisClusterException, ClusterError, OSError)
PREFIXES = {TryAgainError: "TRYAGAIN", ClusterDownError: "CLUSTERDOWN", OutOfMemoryError: "OOM"}
UNCOUNTED = "deleted"  # `pawl del` gives no count.
SIZES = [64] * 5 + [128, 512, 4096]
FIELD_SIZE = 2048  # At most, so that all of a hash's fields fit in it.


class Request(NamedTuple):
    command: str
    keys: list[str]
    version: int = 0
    value: str | None = None
    field: int = 0
    expected: str | None = None

    def words(self):
        version = [self.version] if self.version else []
        value = [value_bytes(self.keys[0], self.value)] if self.value else []
        expected = [value_bytes(self.keys[0], self.expected)] if self.expected else []
        command, *options = self.command.split()
        if command in ("HSET", "HSETNX", "HDEL", "PAWL.HSET"):
            value = [word for name in FIELDS[self.field] for word in (name, *(data[:FIELD_SIZE] for data in value))]
        return [command, *self.keys, *version, *value, *options, *expected]


class Client:
    """Talks to one node or proxy, or in cluster mode if `node` is None."""

    def __init__(self, folder, name, node, protocol=3, **settings):
        self.target, self.file = folder.target(), folder.ops_file(name)
        self.name, self.node, self.settings = name, node, settings | {"protocol": protocol}
        self.link = None

    def send(self, *requests):
        """Sends one request, or several as a pipeline. Returns the operations recorded."""
        # Connecting first keeps writes that never left from counting as uncertain, which would excuse too much.
        if not self._connect():
            return []
        commands = [request.words() for request in requests]
        start = now()
        try:
            replies = self._exchange(commands)
        except FAILURES as error:
            replies = [error] * len(requests)
        end = now()
        ops = [
            Op(self.name, self.node, request.command, key, request.version, request.value, start, end, *answer)
            ._replace(pipelined=len(requests) > 1, field=request.field, expected=request.expected)
            for request, reply in zip(requests, replies, strict=True)
            for key, answer in zip(request.keys, interpret(request, reply), strict=True)
        ]
        self.file.writelines(json.dumps(op) + "\n" for op in ops)
        if any(op.outcome == "no reply" for op in ops):
            self._disconnect()
        if not ops[0].answered:
            time.sleep(0.01)
        return ops

    def close(self):
        self._disconnect()
        self.file.close()

    def _exchange(self, commands):
        if commands[0][0] == "PAWL.SCAN":
            return [scan(self.link, commands[0][1].rpartition(":")[0] + ":*")]
        if len(commands) == 1:
            # Without this option, redis-py reduces the old value that SET returns to a truth value.
            options = {"get": True} if commands[0][-1] == "GET" else {}
            return [self.link.execute_command(*commands[0], **options)]
        pipeline = self.link.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return pipeline.execute(raise_on_error=False)

    def _connect(self):
        if self.link is None:
            try:
                self.link = connect(self.target, self.node, **self.settings)
                if self.node is not None:
                    self.link.connection_pool.release(self.link.connection_pool.get_connection())
            except FAILURES:
                self._disconnect()
                time.sleep(0.1)
        return self.link is not None

    def _disconnect(self):
        link, self.link = self.link, None
        if link is not None:
            link.close()


class CommandLine(Client):
    """Runs `pawl get`, `set` and `del` in place of the Redis commands. Each run is a new instance of the library."""

    def _connect(self):
        return True

    def _exchange(self, commands):
        [[command, key, *rest]] = commands
        flags = [f"--version={rest.pop(0)}"] if command in ("PAWL.SET", "PAWL.DEL") else []
        match command, rest:
            case "SET", [value, "NX" | "XX" as option]:
                flags, rest = ["--if-absent" if option == "NX" else "--if-present"], [value]
            case ("SET", [*rest, "IFEQ", expected]) | ("DELIFEQ", [*rest, expected]):
                flags = [b"--if-equals=" + expected]
        words = ["get", "--json"] if command == "PAWL.GET" else ["set" if "SET" in command else "del", *flags]
        words += [f"--dir={Path(self.target['credentials']).parent}", key, *rest]
        result = subprocess.run([self.target["pawl"], *words], capture_output=True, text=True)
        if result.returncode and "the condition does not hold" in result.stderr:
            return [None if command == "SET" else 0]
        if result.returncode:
            text = result.stderr.removeprefix("error: ")
            raise (redis.ResponseError if text.split()[0].isupper() else redis.ConnectionError)(text)
        if command == "PAWL.GET":
            line = json.loads(result.stdout)
            return [[line.get("version", 0), line["value"].encode() if "value" in line else None]]
        return [{"SET": True, "DEL": UNCOUNTED, "UNLINK": UNCOUNTED, "DELIFEQ": 1}.get(command, b"OK")]


def connect(target, node, **overrides):
    """Uses the settings that docs/clients.md recommends."""
    settings = {"retry": Retry(NoBackoff(), 0), "socket_connect_timeout": 1, "socket_timeout": 3}
    if isinstance(node, str):
        address = target["proxies"][int(node.removeprefix("proxy"))]
    else:
        address = None if node is None else target["addresses"][node]
        if target["credentials"] and target.get("logins", True):
            settings |= login(target, "writer")
            settings |= {"connection_class": trusting_only(f"{target['credentials']}/ca.pem")}
    settings |= overrides
    if node is None:
        nodes = [ClusterNode(*address) for address in target["addresses"]]
        return RedisCluster(startup_nodes=nodes, dynamic_startup_nodes=False, **settings)
    # In RESP2 this leaves no greeting but AUTH, so even a node that knows it is cut off gets the request.
    settings |= {"host": address[0], "port": address[1], "driver_info": None}
    return redis.Redis.from_pool(redis.ConnectionPool(**settings))


def login(target, user):
    return {"username": user, "password": Path(target["credentials"], f"{user}.password").read_text().strip()}


def scan(link, pattern):
    cursor, keys = 0, []
    while True:
        cursor, some = link.execute_command("PAWL.SCAN", cursor, "MATCH", pattern)
        keys += some
        if not int(cursor):
            return keys


def value_bytes(key, name):
    """Every byte follows from the key and the name, so a torn value or another key's is noticed."""
    seed = zlib.crc32(f"{key} {name}".encode())
    return f"{name} {f'{seed:08x}' * 512}".encode()[: SIZES[seed % len(SIZES)]]


def value_name(key, data, size=None):
    if data is None:
        return None
    name = data.split(b" ")[0].decode(errors="replace")
    return name if data == value_bytes(key, name)[:size] else f"corrupt:{data[:40]!r}"


def field_names(key, reply):
    """The name of the value of each of FIELDS. Under RESP2 a hash is a flat list."""
    fields = reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2], strict=True))
    halves = ({value_name(key, fields.get(name.encode()), FIELD_SIZE) for name in field} for field in FIELDS)
    return [names.pop() if len(names) == 1 else f"torn:{names}" for names in halves]


def interpret(request, reply):
    """For each key: the outcome, the version seen and the value seen."""
    key = request.keys[0]
    if isinstance(reply, Exception):
        return [interpret_error(reply)] * len(request.keys)
    match request.command, reply:
        case "GET", bytes() | None:
            return [interpret_value(key, reply)]
        case "MGET", list() if len(reply) == len(request.keys):
            return list(map(interpret_value, request.keys, reply))
        case "PAWL.GET", [int(version), bytes() | None as data]:
            return [("ok", version, value_name(key, data))]
        case "PAWL.SCAN", list() if set(reply) <= {key.encode() for key in request.keys}:
            return [("ok", 0, key.encode() in reply or None) for key in request.keys]
        case "EXISTS", 0 | 1:
            return [("ok", 0, True if reply else None)]
        case "DEL" | "UNLINK", 0 | 1:
            return [("ok", 0, bool(reply))]
        case "DEL" | "UNLINK", _ if reply is UNCOUNTED:
            return [("ok",)]
        case ("SET", True) | ("PAWL.SET" | "PAWL.HSET" | "PAWL.DEL", b"OK"):
            return [("ok",)]
        case ("SET NX" | "SET XX" | "SET IFEQ", True) | ("DELIFEQ" | "HSETNX", 1):
            return [("ok",)]
        case ("SET NX" | "SET XX" | "SET IFEQ", None) | ("DELIFEQ" | "HSETNX" | "HDEL", 0):
            return [("unmet",)]
        case "SET GET", bytes() | None:
            return [("ok", 0, value_name(key, reply))]
        case "HSET" | "HDEL", int(count) if count in (0, len(FIELDS[request.field])):
            return [("ok", 0, None if count else True)]
        case "HGETALL", dict():
            return [("ok", 0, field_names(key, reply))]
        case "PAWL.HGETALL", [int(version), dict() | list() as fields]:
            return [("ok", version, field_names(key, fields)[0])]
    return [(f"unexpected: {reply!r}",)] * len(request.keys)


def interpret_value(key, data):
    """GET gives no version, but the name of a versioned value does."""
    name = value_name(key, data)
    version = re.match(r"v(\d+)", name or "")
    return "ok", int(version[1]) if version else 0, name


def interpret_error(error):
    text = str(error).split("caused error: ")[-1]
    if type(error) in PREFIXES:
        return (PREFIXES[type(error)],)
    if version := re.match(r"STALE\D*(\d+)", text):
        return "STALE", int(version[1])
    if prefix := re.match("UNCERTAIN|LOST|TRYAGAIN|CLUSTERDOWN", text):
        return (prefix[0],)
    # It is judged as any other refusal is: it must have no effect, and counts as a failed request.
    if text.startswith("not run, since an earlier command on this key failed"):
        return ("TRYAGAIN",)
    return ("no reply",) if isinstance(error, NO_REPLY) else (f"unexpected: {error!r}",)
