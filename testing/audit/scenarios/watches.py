"""Watchers at every node, at the proxies and in the library, under each kind of fault."""

import itertools
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from client import Client
from history import now
from host import Host
from layouts import Shard
from network import HELD
from recorder import versioned_write
from trial import LOADED_PROXIES, Trial, scenario
from watching import Write, poll, stream, violations

from .resets import Register

Pauses = dict[int | str, list[tuple[int, int]]]


@scenario("A watcher gets the last value within 2 s or an error, and never an older one", "w4 racks", spare=1, leased=True)
def watches(trial: Trial, host: Host) -> None:
    """Each register rests for seconds between bursts of writes, so that no later write makes up for one that was missed."""
    register, keys = Register(trial), [trial.key(f"watch{number}", "versioned") for number in range(24)]
    watched, ways = [*keys, register.key], trial.entrances()
    writes: list[Write] = []
    pauses: Pauses = defaultdict(list)
    stop_writing, stop = threading.Event(), threading.Event()
    with ThreadPoolExecutor(2 * len(ways) + 4) as pool:
        try:
            watchers = [(way, pool.submit(poll, trial.target, way, watched, ms, stop)) for way in ways for ms in (300, 8000)]
            watchers.append(("the library", pool.submit(stream, trial.target, watched, stop)))
            time.sleep(1)
            writers = [pool.submit(write, trial, keys[part::3], writes, stop_writing) for part in range(3)]
            with trial.span("may-halt"):
                cause_faults(trial, host, register, writes, pauses)
            stop_writing.set()
            for writer in writers:
                writer.result()
            time.sleep(2.5)
        finally:
            stop_writing.set()
            stop.set()
    last = {it.key: it.version for it in writes if it.acknowledged}
    for way, watcher in watchers:
        record = watcher.result()
        found = list(violations(writes, record, pauses[way]))
        trial.expect(not found, f"a watcher at {way} is told in time, but {found[:3]}")
        seen = {key: version for told in record for key, version in (told.versions or {}).items()}
        is_current = way not in trial.entrances() + ["the library"] or all(seen[key] >= last[key] for key in last)
        trial.expect(is_current, f"a watcher at {way} ends with every last value")
        errors = sum(told.versions is None for told in record)
        trial.folder.note(f"a watcher at {way} had {len(record) - errors} answers and {errors} errors, for {len(writes)} writes")


def write(trial: Trial, keys: list[str], writes: list[Write], stop: threading.Event) -> None:
    versions = itertools.count(1)
    with closing(Client(trial.folder, f"watched{now()}", None)) as client:
        for key in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle(keys)):
            for version in itertools.islice(versions, random.choice([1, 1, 4])):
                for op in client.send(versioned_write(key, version)):
                    writes.append(Write(key, version, op.end if op.outcome == "ok" else None))
            time.sleep(0.35)


def cause_faults(trial: Trial, host: Host, register: Register, writes: list[Write], pauses: Pauses) -> None:
    def pause(parties: list[int | str]) -> None:
        start = now()
        host.pause(parties)
        time.sleep(3)
        host.wake()
        for party in parties:
            pauses[party].append((start, now()))

    def restart_proxies() -> None:
        host.kill(LOADED_PROXIES)
        time.sleep(1)
        for proxy in LOADED_PROXIES:
            host.start_proxy(proxy)

    def cut(side: list[int | str], *state: str) -> None:
        host.cut(side, *state)
        time.sleep(4)

    def reset() -> None:
        for version, act in [(2**62, register.freeze), (2, register.reset), (3, register.rotate)]:
            act()
            writes.append(Write(register.key, version, now()))
            time.sleep(2.5)

    def move() -> None:
        [old] = trial.pick(1, sorted(host.shards()[0].replicas))
        host.add(like=old)
        trial.retire([old])

    for fault in [
        lambda: trial.restart(trial.most(Shard.heals), trial.may_spoil(), "old"),
        lambda: pause(trial.most(Shard.writes)),
        lambda: pause([LOADED_PROXIES[0]]),
        lambda: cut(trial.most(Shard.writes)),
        lambda: cut([LOADED_PROXIES[1], *trial.most(Shard.writes)], HELD),
        restart_proxies,
        reset,
        move,
    ]:
        fault()
        trial.heal(sweep=False)
