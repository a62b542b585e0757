"""The faults. Each scenario starts with a whole cluster under load, and two old snapshots of its disks."""

import time
from contextlib import nullcontext
from functools import partial

from contract import contract
from floods import floods
from flushes import copied_disk
from history import Mark, now
from host import BAD_DISKS, NODES, OPERATOR, others, wait_until
from network import DROPPED, HELD
from survivors import outside_writer, surviving_writer


def bad_disks(trial, host):
    """Each node in turn restarts on each kind of bad disk, until no first copy of anything is left."""
    for turn, disk in enumerate(BAD_DISKS * 2):
        node = turn % len(NODES)
        host.snapshot()
        host.restart([node], disk)
        trial.expect(wait_until(partial(host.ready, node), 10), f"a node recovers from a disk that is {disk}")
    trial.heal()


def lone_restart(trial, host):
    """Restarted replicas are shut in with one witness too few. Counting any of them would make a quorum."""
    for count, disk in ((1, "old"), (trial.write_quorum - 1, "current")):
        side = trial.pick(count + trial.read_quorum - 1)
        host.kill(side[:count])
        host.cut(side)
        if disk == "old":
            host.spoil(side[:count], disk)
        host.start(side[:count])
        with trial.span("silent", side):
            time.sleep(5)
        trial.expect(not any(map(host.ready, side[:count])), "a replica with too few witnesses is not ready")
        trial.heal()


def stale_majority(trial, host):
    """Writes reach exactly a write quorum, and all of it but one rolls back. That one is paused for a while."""
    fresh, *rolled_back = holders = trial.pick(trial.write_quorum)
    host.cut(holders)
    time.sleep(3)
    host.pause([fresh])
    host.restart(rolled_back, "old")
    host.mend_links()
    with trial.span("silent"):
        time.sleep(5)
    trial.heal()


def rack(trial, host):
    """As many as the bound allows go off and return rolled back. Then the survivors go, and only copies remain."""
    first = trial.pick(trial.write_quorum - 1)
    for victims in (first, others(first)[:2]):
        host.kill(victims)
        survivors = others(victims)
        too_few = trial.span("no-writes") if len(survivors) < trial.write_quorum else nullcontext()
        with too_few, trial.span("reads", survivors):
            time.sleep(5)
        host.spoil(victims, "old")
        host.start(victims)
        trial.heal()


def restart_loop(trial, host):
    """As many as the bound allows keep restarting, often in the middle of a recovery that slow links draw out."""
    victims = trial.pick(trial.write_quorum - 1)
    host.slow(others(victims), victims, 0.01)
    for _ in repeat_for(trial.options.seconds / 2):
        host.restart(trial.pick(trial.random.randint(1, len(victims)), victims))
        time.sleep(trial.random.choice([0.05, 0.2, 0.5, 2]))
    trial.heal()


def random_faults(trial, host):
    """Anything goes, so long as a read quorum keeps its memory."""
    recovering = set()
    for _ in repeat_for(trial.options.seconds):
        recovering = {node for node in recovering if not host.ready(node)}
        victims = trial.pick(trial.random.choice([1, 1, 2, 3]))
        if trial.random.random() < 0.4 and len(recovering | set(victims)) < trial.write_quorum:
            recovering |= set(victims)
            host.restart(victims)
        else:
            disturb(trial, host, victims)
        time.sleep(trial.random.uniform(0.05, 0.6))
    trial.heal()


def no_bound(trial, host):
    """Restarts go round all five, ever faster, until recovery cannot keep up. No answer may be wrong on the way."""
    trial.folder.mark(Mark("may-halt", now(), 2**63))
    host.slow(NODES, NODES, 0.002)
    for turn in range(40):
        host.restart([turn % len(NODES)])
        time.sleep(1.2 * 0.88**turn)
    host.restart(NODES)
    trial.stays_halted()


def past_the_bound(trial, host):
    """One more restart than the bound allows. The disks are within the static bound, so a salvage loses nothing."""
    honest, *rolled_back = victims = trial.pick(trial.write_quorum)
    with trial.span("may-halt"):
        host.kill(victims)
        host.spoil(rolled_back, "old")
        host.start(victims)
        trial.stays_halted()
        trial.heal("salvage", "--yes")
    host.restart(others([honest])[: trial.write_quorum - 1], "old")
    trial.heal()


def all_five(trial, host):
    """All five return with matching old disks, then with empty ones, and at last with just enough true ones."""
    with trial.span("may-halt"):
        host.kill(NODES)
        old, true = host.snapshots[-1], host.snapshot()
        with trial.span("silent"):
            host.restore(NODES, old)
            host.start(NODES)
            trial.stays_halted()
            host.operate("salvage")  # With no --yes, it must only report.
            trial.expect(not host.operate("resume", "--wait=5"), "resume is refused when there was no stop")
            host.restart(NODES, "empty")
            trial.expect(not host.operate("init", "--wait=5"), "a second init is refused")
            trial.stays_halted()
            host.kill(NODES)
        host.restore(NODES, true)
        host.restore(trial.pick(trial.write_quorum - 1), old)
        host.start(NODES)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


def stop_and_resume(trial, host):
    """After a planned stop the host offers old disks, and then just one true one."""
    with trial.span("may-halt"):
        old, stopped = host.snapshots[-1], stop(trial, host)
        host.restore(NODES, old)
        host.start(NODES)
        with trial.span("silent"):
            trial.expect(not host.operate("resume", "--wait=5"), "resume is refused with no matching disk")
            trial.stays_halted()
        host.kill(NODES)
        true = trial.pick(1)
        host.restore(true, stopped)
        host.spoil(trial.pick(2, others(true)), "empty")
        host.start(NODES)
        trial.heal("resume")


def hidden_resume(trial, host):
    """The host hides a resume's success, lets writes through, and puts the stop's disks back for the retry."""
    with trial.span("may-halt"):
        stopped = stop(trial, host)
        host.start(NODES)
        host.slow(NODES, [OPERATOR], 0.3)
        resume = host.begin_operating("resume")
        opened = wait_until(lambda: any(map(host.ready, NODES)), 30)
        host.cut_one_way(NODES, [OPERATOR])
        time.sleep(2)
        trial.expect(resume.poll() != 0, "the operator never learns that the resume worked")
        resume.kill()
        trial.require(opened, "resume opens the shards over a slow link")
        host.kill(NODES)
        host.mend_links()
        true = host.snapshot()
        host.restore(NODES, stopped)
        host.start(NODES)
        with trial.span("silent"):
            trial.expect(not host.operate("resume", "--wait=5"), "a digest is good for one resume")
            trial.stays_halted()
        host.kill(NODES)
        host.restore(NODES, true)
        host.start(NODES)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


def broken_salvage(trial, host):
    """Salvages are killed part of the way through, and the power fails again. At last, W - 1 disks go bad."""
    with trial.span("may-halt"):
        for _ in range(6):
            host.kill(NODES)
            host.start(NODES)
            time.sleep(0.7)
            host.slow([OPERATOR], trial.pick(2), 0.05)
            salvage = host.begin_operating("salvage", "--yes")
            time.sleep(trial.random.uniform(0.1, 1.5))
            salvage.kill()
            time.sleep(0.5)
            host.mend_links()
        host.kill(NODES)
        host.spoil(trial.pick(trial.write_quorum - 1))
        host.start(NODES)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


def mistaken_salvage(trial, host):
    """A salvage of five old disks is killed between its gather and its vouch. The next one has W - 1 of those disks."""
    old = host.snapshots[0]
    time.sleep(2)
    with trial.span("may-halt"):
        stop(trial, host)  # Only records from before the last vouch are lifted, and only those can be outranked.
        host.start(NODES)
        trial.heal("resume")
        host.kill(NODES)
        true = host.snapshot()
        with trial.span("silent"):
            host.restore(NODES, old)
            host.start(NODES)
            trial.stays_halted()
            before = [host.bytes_written(node) for node in NODES]
            host.slow(NODES, [OPERATOR], 0.5)
            salvage = host.begin_operating("salvage", "--yes")
            # The disks are nearly alike, so there is little to copy, and this much writing is the lift.
            lifted = wait_until(lambda: all(host.bytes_written(node) > 1.2 * before[node] for node in NODES), 30)
            salvage.kill()
            trial.require(lifted, "the first salvage rewrites every disk")
            time.sleep(1)
            trial.require(not any(map(host.ready, NODES)), "the first salvage is killed before it vouches")
            host.kill(NODES)
        host.mend_links()
        host.restore(trial.pick(trial.read_quorum), true)
        host.start(NODES)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


def control(trial, host):
    """A salvage of five old disks, which is documented to lose writes. The check must catch it."""
    time.sleep(1)
    with trial.span("may-halt"):
        host.kill(NODES)
        host.restore(NODES, host.snapshots[0])
        host.start(NODES)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


def disturb(trial, host, victims):
    match trial.random.randrange(8):
        case 0:
            host.pause(victims[:1])
        case 1:
            host.cut(victims, trial.random.choice([HELD, DROPPED]))
        case 2:
            host.cut_one_way(victims, trial.pick(2))
        case 3:
            host.slow(victims, NODES, trial.random.choice([0.005, 0.05]))
        case _:
            host.snapshot()
            host.mend_links()
            host.wake()


def stop(trial, host):
    trial.require(host.operate("stop"), "stop succeeds under load")
    host.await_exit()
    return host.snapshot()


def repeat_for(seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        yield


SCENARIOS = {
    scenario.__name__.replace("_", "-"): scenario
    for scenario in (
        contract,
        bad_disks,
        copied_disk,
        lone_restart,
        stale_majority,
        rack,
        surviving_writer,
        outside_writer,
        floods,
        restart_loop,
        random_faults,
        no_bound,
        past_the_bound,
        all_five,
        stop_and_resume,
        hidden_resume,
        broken_salvage,
        mistaken_salvage,
        control,
    )
}
