"""Faults that are documented to break the promises. A run fails unless the check catches each of them."""

import time

from trial import scenario


@scenario("The check sees a lost write", "w4 w3 racks", control=True)
def old_salvage(trial, host):
    """A salvage of five old disks."""
    time.sleep(1)
    with trial.span("may-halt"):
        host.kill(host.nodes)
        host.restore(host.nodes, host.snapshots[0])
        host.start(host.nodes)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


@scenario("The check sees a stale read", "w4", spare=1, control=True)
def clone(trial, host):
    """Node 0 is shut in with node 1, while a second copy of it makes up a write quorum with the other three."""
    host.cut([0, 1], rest=[2, 3, 4, 5])
    host.clone(0, 5)
    time.sleep(5)
