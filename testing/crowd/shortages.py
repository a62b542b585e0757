"""Leaves the nodes, the proxies or both with half the cores that they have been using."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator

import cores
from meter import Meter, sleep_until
from rig import Rig
from trial import MainPhase

Found = dict[str, dict[str, float]]


@contextlib.contextmanager
def half_the_cores(rig: Rig, groups: tuple[str, ...]) -> Iterator[Callable[[MainPhase], Found]]:
    """`groups` has "nodes", "proxies" or both. Each keeps whole cores, and at least one."""
    everyone = {"nodes": (rig.nodes, cores.NODES), "proxies": (rig.proxies, cores.PROXIES)}

    def confine(group: str, count: int | None) -> None:
        servers, own = everyone[group]
        for number, process in servers.processes.items():
            allowed = own[:count] if count else servers.cores(number)
            for thread in os.listdir(f"/proc/{process.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), allowed)

    def act(main: MainPhase) -> Found:
        meter, began = Meter(rig), time.monotonic()
        sleep_until(main.start)
        spent, seconds = meter.take(), time.monotonic() - began
        used_s = {"nodes": sum(spent["node_cpu_s"]), "proxies": spent["proxy_cpu_s"]}
        found = {}
        for group in groups:
            used = used_s[group] / seconds
            given = max(1, round(used / 2))
            confine(group, given)
            found[group] = {"cores_used": used, "cores_given": given}
        sleep_until(main.start + main.seconds)
        for group in groups:
            confine(group, None)
        return found

    yield act
