"""Leaves the nodes, the proxies or both with half the cores that they have been using."""

import contextlib
import os
import time
from collections.abc import Callable, Iterable, Iterator

from meter import Meter, sleep_until
from rig import Rig
from trial import MainPhase

Found = dict[str, dict[str, float]]


@contextlib.contextmanager
def half_the_cores(rig: Rig, groups: tuple[str, ...]) -> Iterator[Callable[[MainPhase], Found]]:
    """`groups` has "nodes", "proxies" or both. Each gets whole cores of its own, and at least one."""
    everyone = {"nodes": rig.nodes, "proxies": rig.proxies}
    all_cores = sorted(os.sched_getaffinity(0))

    def confine(group: str, cores: Iterable[int]) -> None:
        for process in everyone[group].processes.values():
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

    def act(main: MainPhase) -> Found:
        meter, began = Meter(rig), time.monotonic()
        sleep_until(main.start)
        spent, seconds = meter.take(), time.monotonic() - began
        used_s = {"nodes": sum(spent["node_cpu_s"]), "proxies": spent["proxy_cpu_s"]}
        found, left = {}, all_cores
        for group in groups:
            used = used_s[group] / seconds
            given = max(1, round(used / 2))
            confine(group, left[:given])
            found[group], left = {"cores_used": used, "cores_given": given}, left[given:]
        for group in everyone.keys() - groups:
            confine(group, left)
        sleep_until(main.start + main.seconds)
        for group in everyone:
            confine(group, all_cores)
        return found

    yield act
