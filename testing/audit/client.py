"""A stock redis-py client, with re-sending off, that writes down every command and its answer."""

import json
import re
import time
import zlib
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

from history import Op, now
from pawl_tls import trusting_only

FAILURES = (redis.RedisError, RedisClusterException, OSError)
NO_REPLY = (redis.ConnectionError, redis.TimeoutError, RedisClusterException, ClusterError, OSError)
PREFIXES = {TryAgainError: "TRYAGAIN", ClusterDownError: "CLUSTERDOWN", OutOfMemoryError: "OOM"}
SIZES = [64] * 5 + [128, 512, 4096]


class Request(NamedTuple):
    command: str
    keys: list[str]
    version: int = 0
    value: str | None = None

    def words(self):
        version = [self.version] if self.version else []
        value = [value_bytes(self.keys[0], self.value)] if self.value else []
        return [self.command, *self.keys, *version, *value]


class Client:
    """Talks to one node, or in cluster mode if `node` is None."""

    def __init__(self, folder, name, node, protocol=3):
        self.target, self.file = folder.target(), folder.ops_file(name)
        self.name, self.node, self.protocol = name, node, protocol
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
            for request, reply in zip(requests, replies, strict=True)
            for key, answer in zip(request.keys, interpret(request, reply), strict=True)
        ]
        if len(requests) > 1:
            ops = [op._replace(pipelined=True) for op in ops]
        self.file.writelines(json.dumps(op) + "\n" for op in ops)
        if any(op.outcome == "lost" for op in ops):
            self._disconnect()
        if not ops[0].answered:
            time.sleep(0.01)
        return ops

    def close(self):
        self._disconnect()
        self.file.close()

    def _exchange(self, commands):
        if len(commands) == 1:
            return [self.link.execute_command(*commands[0])]
        pipeline = self.link.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return pipeline.execute(raise_on_error=False)

    def _connect(self):
        if self.link is None:
            try:
                self.link = connect(self.target, self.node, protocol=self.protocol)
                if self.node is not None:
                    self.link.ping()
            except FAILURES:
                self._disconnect()
                time.sleep(0.1)
        return self.link is not None

    def _disconnect(self):
        link, self.link = self.link, None
        if link is not None:
            link.close()


def connect(target, node, **overrides):
    """Uses the settings that docs/clients.md recommends."""
    settings = {"retry": Retry(NoBackoff(), 0), "socket_connect_timeout": 1, "socket_timeout": 3}
    if target["credentials"]:
        with open(f"{target['credentials']}/writer.password") as file:
            settings |= {"username": "writer", "password": file.read().strip()}
        settings |= {"connection_class": trusting_only(f"{target['credentials']}/ca.pem")}
    settings |= overrides
    if node is None:
        return RedisCluster(startup_nodes=[ClusterNode(*address) for address in target["addresses"]], **settings)
    host, port = target["addresses"][node]
    return redis.Redis.from_pool(redis.ConnectionPool(host=host, port=port, **settings))


def value_bytes(key, name):
    """Every byte follows from the key and the name, so a torn value or another key's is noticed."""
    seed = zlib.crc32(f"{key} {name}".encode())
    return (f"{name} ".encode() + seed.to_bytes(4, "big") * 1024)[: SIZES[seed % len(SIZES)]]


def value_name(key, data):
    if data is None:
        return None
    name = data.split(b" ")[0].decode(errors="replace")
    return name if data == value_bytes(key, name) else f"corrupt:{data[:40]!r}"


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
        case "EXISTS", 0 | 1:
            return [("ok", 0, True if reply else None)]
        case ("DEL", 0 | 1) | ("SET", True) | ("PAWL.SET" | "PAWL.DEL", b"OK"):
            return [("ok",)]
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
    if text.startswith("UNCERTAIN"):
        return ("UNCERTAIN",)
    return ("lost",) if isinstance(error, NO_REPLY) else (f"unexpected: {error!r}",)
