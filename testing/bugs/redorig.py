"""The steps that lead up to a redo. The first four nodes get old disks."""

import time

from rig import Rig, ip, until

OLD = (0, 1, 2, 3)


def write_twice(rig: Rig, old: tuple[int, ...] = OLD) -> None:
    """The snapshot "old" of these nodes lacks the second write."""
    rig.put(0, "key", 1, "retired")
    time.sleep(0.5)
    rig.snapshot("old", *old)
    rig.put(0, "key", 2, "current")
    time.sleep(0.7)


def await_writes_reaching(rig: Rig, node: int) -> None:
    """Node 0 may take a while to connect to a machine that has just taken over a number. Writes go on without it."""

    def written() -> int:
        return sum(len(segment.read_bytes().rstrip(b"\0")) for segment in rig.state(node).glob("*.seg"))

    for version in range(2, 60):
        before = written()
        rig.put(0, "other", version, "value")
        time.sleep(0.3)
        if written() > before:
            return
    raise AssertionError(f"no write reaches node-{node}")


def restart(rig: Rig, *nodes: int, old: tuple[int, ...] = ()) -> None:
    """Cuts the power, and starts only these nodes."""
    rig.kill(*list(rig.running))
    rig.restore("old", *old)
    rig.start(*nodes)
    rig.await_listening(*nodes)
    assert until(lambda: rig.status()["shards"][0]["state"] == "halted", 30), "no halt"


def add(rig: Rig, node: int, *words: str) -> None:
    rig.machine(node)
    rig.must("add", ip(node), "--rack", "e", *words)
    rig.install(node)
    rig.start(node)
    rig.await_listening(node)
