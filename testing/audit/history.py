"""What clients sent and got back, and what the faults led us to expect, as files in one folder.

Every time is the recording machine's monotonic clock, in nanoseconds. No node's clock is used.
"""

import json
from pathlib import Path
from time import monotonic_ns as now
from typing import NamedTuple

from redis.crc import key_slot

SECOND = 10**9
CONDITIONAL = {"SET NX", "SET XX", "SET IFEQ", "SET GET", "DELIFEQ", "HSET", "HSETNX", "HDEL"}
DELETES = {"DEL", "UNLINK"}
WRITES = {"SET", "PAWL.SET", "PAWL.HSET", "PAWL.DEL", "RESET"} | DELETES | CONDITIONAL
# A pair is always written together, with one value, and counts as one field. If its halves differ, a write was torn.
FIELDS = [("a1", "a2"), ("b1", "b2"), ("lock",)]
REFUSALS = {"TRYAGAIN", "CLUSTERDOWN", "OOM", "LOST"}


class Op(NamedTuple):
    """One register's share of a command. An MGET or a pipeline makes several, with the same times."""

    client: str
    node: int | str | None  # a node, a proxy's name, "command" for `pawl get` and `set`, or None in cluster mode
    command: str
    key: str
    version: int  # offered by a write; 0 for a plain one
    value: str | None  # the name of the value offered; None for a delete
    start: int
    end: int
    outcome: str  # "ok", "unmet" for a condition that failed, an error's prefix, "no reply", or "unexpected: ..."
    seen_version: int = 0  # read, or named by STALE
    seen: str | bool | list[str | None] | None = None  # the name of the value read, or of each field's; True if only known to exist; False if a delete counted 0
    pipelined: bool = False
    field: int = 0  # which of FIELDS is written
    expected: str | None = None  # the name of the value that IFEQ asks for

    @property
    def writes(self):
        return self.command in WRITES

    @property
    def answered(self):
        return self.outcome in ("ok", "unmet", "STALE")

    @property
    def uncertain(self):
        return self.writes and self.outcome in ("UNCERTAIN", "no reply")

    @property
    def given_up(self) -> bool:
        """By the library or a proxy. A stock client that stops waiting has no such promise."""
        return self.outcome == "UNCERTAIN" and isinstance(self.node, str)

    @property
    def may_take_effect(self):
        return self.uncertain or (self.writes and self.outcome == "ok")


class Mark(NamedTuple):
    """A span of time in which `kind` must hold, for some nodes and shards or, if None, for all."""

    kind: str
    start: int
    end: int
    nodes: list[int | str] | None = None
    shards: list[int] | None = None


class Folder:
    def __init__(self, path):
        self.path = Path(path)

    def create(self, target):
        self.path.mkdir(parents=True, exist_ok=True)
        with open(self.path / "target.json", "x") as file:
            json.dump(target, file)

    def target(self):
        return json.loads((self.path / "target.json").read_text())

    def ops_file(self, client):
        return open(self.path / f"{client}.ops", "a")

    def ops(self):
        return [Op(*row) for row in self._rows("*.ops")]

    def mark(self, mark):
        with open(self.path / "marks.jsonl", "a") as file:
            print(json.dumps(mark), file=file)

    def marks(self):
        return [Mark(*row) for row in self._rows("marks.jsonl")]

    def note(self, text):
        with open(self.path / "faults.log", "a") as file:
            print(now(), text, file=file)

    def save_result(self, result, name="result.json"):
        (self.path / name).write_text(json.dumps(result, indent=1))

    def result(self):
        return json.loads((self.path / "result.json").read_text())

    def _rows(self, pattern):
        for path in sorted(self.path.glob(pattern)):
            with open(path) as file:
                yield from map(json.loads, file)


def shard_of(key, shards):
    return key_slot(key.encode()) * shards // 16384


def entrances(target):
    return [*range(len(target["addresses"])), *(f"proxy{index}" for index in range(len(target["proxies"])))]
