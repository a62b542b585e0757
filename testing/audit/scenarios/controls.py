"""Faults that are documented to break the promises. A run fails unless the check catches each of them."""

import time

from host import wait_until
from trial import scenario

from .clones import ask_old_side, hide, unadmitted


@scenario("The check sees a lost write", layouts="", controls="w4 w3 racks")
def old_salvage(trial, host):
    """A salvage of five old disks."""
    time.sleep(1)
    with trial.span("may-halt"):
        host.kill(host.nodes)
        host.restore(host.nodes, host.snapshots[0])
        host.start(host.nodes)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


@scenario("The check sees a stale read after a false word to `readmit`", layouts="", spare=1, controls="safe-w4")
def false_readmit(trial, host):
    """The operator readmits a clone, while the old copy is still running beside a replica that knows no better."""
    hide(host, [0, 1])
    [clone] = host.replace([0])
    trial.require(wait_until(lambda: unadmitted(host, clone), 10), "the clone waits for readmission")
    trial.require(host.operate("readmit", "--yes"), "readmit takes the operator's word")
    ask_old_side(trial, host, [0, 1])
