"""Watchers that write down all that they are told, and the judge of that record."""

import json
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from time import monotonic_ns as now
from typing import Any, NamedTuple

from client import FAILURES, connect, value_bytes
from history import SECOND

PROMISE = 2 * SECOND


class Write(NamedTuple):
    """A register's writes are made one at a time, each with a version of its own."""

    key: str
    version: int
    acknowledged: int | None


class Told(NamedTuple):
    time: int
    versions: dict[str, int] | None  # None for an error
    unchanged_at: int | None = None  # an empty reply says that nothing differed at this time


def poll(target: dict[str, Any], way: int | str, keys: list[str], timeout_ms: int, stop: threading.Event) -> list[Told]:
    """Long polls through redis-py. It keeps its cursors when it connects again."""
    cursors, record = dict.fromkeys(keys, b"0"), []
    with closing(connect(target, way, socket_timeout=timeout_ms / 1000 + 3)) as link:
        while not stop.is_set():
            start = now()
            try:
                changes = link.execute_command("PAWL.WATCH", timeout_ms, *(word for it in cursors.items() for word in it))
            except FAILURES:
                record.append(Told(now(), None))
                time.sleep(0.05)
                continue
            cursors |= {key.decode(): cursor for key, cursor, _, _ in changes}
            versions = {key.decode(): checked(key.decode(), int(version), value) for key, _, version, value in changes}
            record.append(Told(now(), versions, None if changes else start + timeout_ms * 10**6))
    return record


def stream(target: dict[str, Any], keys: list[str], stop: threading.Event) -> list[Told]:
    """The library's stream, through `pawl watch`."""
    command = [target["pawl"], "watch", f"--dir={Path(target['credentials']).parent}", *keys]
    record = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:

        def end() -> None:
            stop.wait()
            process.kill()

        threading.Thread(target=end, daemon=True).start()
        for text in process.stdout or []:
            if text.startswith("{"):
                line = json.loads(text)
                value = line["value"].encode() if "value" in line else None
                record.append(Told(now(), {line["key"]: checked(line["key"], line.get("version", 0), value)}))
            else:
                record.append(Told(now(), None))
    if not stop.is_set():
        raise RuntimeError("pawl watch ended by itself")
    return record


def checked(key: str, version: int, value: bytes | None) -> int:
    if value != (value_bytes(key, f"v{version}") if version else None):
        raise RuntimeError(f"a watcher of {key} got another value with version {version}")
    return version


def violations(writes: list[Write], record: list[Told], pauses: list[tuple[int, int]]) -> Iterator[str]:
    """`writes` are in the order in which they were made. In `pauses` the watcher's own server stood still."""
    ranks = {(write.key, write.version): rank for rank, write in enumerate(writes, 1)}
    held: dict[str, int] = {}
    states: list[tuple[Told, dict[str, int]]] = []
    for told in record:
        for key, version in (told.versions or {}).items():
            rank = ranks.get((key, version)) if version else 0
            if rank is None or rank <= held.get(key, -1):
                yield f"at {told.time} it got version {version} of {key}, which was never written or is no newer"
            held = held | {key: rank or 0}
        states.append((told, held))
    for rank, (key, version, at) in enumerate(writes, 1):
        if at is None:
            continue
        if any(it.unchanged_at and at < it.unchanged_at and ranked.get(key, 0) < rank for it, ranked in states):
            yield f"it was told of no change, though version {version} of {key} was acknowledged at {at}"
        in_time = [state for state in states if state[0].time <= at + PROMISE]
        has_it = in_time and in_time[-1][1].get(key, 0) >= rank
        # An error stands until the next answer, which must then bring the watcher up to date.
        is_warned = in_time and in_time[-1][0].versions is None or any(it.versions is None and it.time >= at for it, _ in in_time)
        if not (has_it or is_warned or any(start <= at + PROMISE and at <= end for start, end in pauses)):
            yield f"within 2 s of {at} it got neither version {version} of {key} nor an error"
