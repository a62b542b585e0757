"""Clients that race each other: for one version, for a condition, or on one hash.

They share this machine's clock. Each tick has one group of registers, and all who write in it begin together.
"""

import itertools
import random
import time
from collections.abc import Iterator
from typing import Any

from client import Client, Request
from history import FIELDS, SECOND

TICK = SECOND // 40
COLD_GROUPS = 100
# Each family, and the command that reads it. Only "overwritten" has plain writes among its conditional ones, and "deleted" has no others.
READS = {"contested": "PAWL.GET", "contested-hash": "PAWL.HGETALL", "hash": "HGETALL"}
READS |= {"swapped": "GET", "overwritten": "GET", "deleted": "GET"}


class Rival:
    def __init__(self, client: Client) -> None:
        self.client, self.target = client, client.target
        self.names = (f"p{client.name}.{count}" for count in itertools.count())
        self.is_command_line = client.node == "command"

    def race(self) -> None:
        tick = (time.monotonic_ns() - self.target["began"]) // TICK + 1
        group, families = arena(tick)
        family = random.choice(families)
        if self.is_command_line and "hash" in family:
            family = "swapped"
        key = key_of(self.target, group, family)
        reads = self.client.send(Request("PAWL.GET" if self.is_command_line else READS[family], [key]))
        time.sleep(max(0, self.target["began"] + tick * TICK - time.monotonic_ns()) / SECOND)
        self.client.send(self._write(key, family, tick, reads[0].seen if reads else None))

    def _write(self, key: str, family: str, version: int, seen: str | None) -> Request:
        name = next(self.names)
        if family.startswith("contested"):
            return Request("PAWL.HSET" if "hash" in family else "PAWL.SET", [key], version, f"v{version}-{name}")
        if family == "deleted":
            command = random.choice(["SET", "DEL", "UNLINK"])
            return Request(command, [key], 0, name if command == "SET" else None)
        if family == "hash":
            field = random.randrange(len(FIELDS))
            command = random.choice(["HSET" if len(FIELDS[field]) > 1 else "HSETNX"] * 3 + ["HDEL"])
            return Request(command, [key], 0, None if command == "HDEL" else name, field)
        commands = ["SET IFEQ"] * 5 + ["DELIFEQ"] * 2 if seen else ["SET NX"] * 7
        commands += ["SET NX", "SET XX"] + ["SET GET"] * (not self.is_command_line)
        command = random.choice(commands + ["SET", "SET", "DEL"] * (family == "overwritten"))
        return Request(command, [key], 0, None if "DEL" in command else name, 0, seen if "IFEQ" in command else None)


def arena(tick: int) -> tuple[str, list[str]]:
    """The group and the families that every client draws for that tick."""
    draw = random.Random(tick)
    group = draw.choice(["hot", "hot", f"new{tick}", *[f"cold{draw.randrange(COLD_GROUPS)}"] * 3])
    return group, draw.sample(list(READS), 3)


def key_of(target: dict[str, Any], group: str, family: str) -> str:
    return f"{target['prefix']}:{{race-{group}}}:{family}"


def cold_reads(target: dict[str, Any]) -> Iterator[Request]:
    for group, (family, command) in itertools.product(range(COLD_GROUPS), READS.items()):
        yield Request(command, [key_of(target, f"cold{group}", family)])
