"""Past the dynamic bound a shard must refuse everything, until the operator's command puts it back."""

import time

from disks import bytes_written
from history import Mark, now
from host import wait_until
from layouts import REPLICAS, Shard
from network import HELD
from trial import scenario

FOREVER = 2**63


@scenario("No answer is wrong, however fast nodes restart", leased=True)
def no_bound(trial, host):
    """Restarts go round all nodes, ever faster, until recovery cannot keep up. No answer may be wrong on the way."""
    trial.folder.mark(Mark("may-halt", now(), FOREVER))
    host.slow(host.nodes, host.nodes, 0.002)
    for turn in range(48):
        host.restart([turn % len(host.nodes)])
        time.sleep(1.2 * 0.88**turn)
    host.restart(host.nodes)
    trial.stays_halted()


@scenario("Exactly the shards past the bound halt, and a salvage loses nothing")
def past_the_bound(trial, host):
    """One more restart than the bound allows. Exactly the shards with no read quorum halt, and a salvage loses nothing."""
    for _ in range(2):
        shards = host.shards()
        victims = trial.most(Shard.heals, shards=shards)
        victims += trial.pick(1, host.others(victims))
        doomed = [shard.number for shard in shards if not shard.heals(set(host.others(victims)))]
        spared = [shard.number for shard in shards if shard.number not in doomed]
        bad = trial.most(Shard.replicas_read, shards=shards)
        with trial.span("may-halt", shards=doomed):
            trial.restart(victims, bad, "old")
            if spared:
                trial.folder.mark(Mark("healed", now(), now(), [0], spared))
            trial.stays_halted(doomed)
            trial.heal("salvage", "--yes", "--no-redo")
        trial.restart(trial.most(Shard.heals), trial.may_spoil(), "old")
        trial.heal()


@scenario("Old or empty disks that agree are not believed", "w4 w3 notaries racks", leased=True)
def all_restart(trial, host):
    """All return with matching old disks, then with empty ones, and at last with just enough true ones."""
    bad = trial.most(Shard.replicas_read)
    with trial.span("may-halt"):
        host.kill(host.nodes)
        old, true = host.snapshots[-1], host.snapshot()
        with trial.span("silent"):
            host.restore(host.nodes, old)
            host.start(host.nodes)
            trial.stays_halted()
            trial.expect(not host.operate("salvage"), "a salvage without a yes does not succeed")
            trial.expect(host.operate("salvage", "--dry-run"), "a dry run of a salvage succeeds")
            trial.expect(not host.operate("resume", "--wait=5"), "resume is refused when there was no stop")
            host.restart(host.nodes, "empty")
            trial.expect(not host.operate("init", "--wait=5"), "a second init is refused")
            trial.stays_halted()
            host.kill(host.nodes)
        host.restore(host.nodes, true)
        host.restore(bad, old)
        host.start(host.nodes)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


@scenario("A resume needs one true disk, and refuses without it", "w4 w3 notaries racks safe-racks", leased=True)
def stop_and_resume(trial, host):
    """After a planned stop the host offers old disks, and then just one true one."""
    with trial.span("may-halt"):
        old, stopped = host.snapshots[-1], trial.stop()
        host.restore(host.nodes, old)
        host.start(host.nodes)
        with trial.span("silent"):
            trial.expect(not host.operate("resume", "--wait=5"), "resume is refused with no matching disk")
            trial.stays_halted()
        host.kill(host.nodes)
        true = trial.pick(1, REPLICAS)
        host.restore(true, stopped)
        host.spoil(trial.pick(2, host.others(true)), "empty")
        host.start(host.nodes)
        trial.heal("resume")


@scenario("A stop's disks are good for one resume", "w4 w3 racks", leased=True)
def hidden_resume(trial, host):
    """The host hides a resume's success, lets writes through, and puts the stop's disks back for the retry."""
    with trial.span("may-halt"):
        stopped = trial.stop()
        host.start(host.nodes)
        host.slow(host.nodes, ["operator"], 0.3)
        resume = host.begin_operating("resume")
        opened = wait_until(lambda: any(map(host.ready, host.nodes)), 30)
        host.cut_one_way(host.nodes, ["operator"])
        time.sleep(2)
        trial.expect(resume.poll() != 0, "the operator never learns that the resume worked")
        resume.kill()
        trial.require(opened, "resume opens the shards over a slow link")
        host.kill(host.nodes)
        host.mend_links()
        true = host.snapshot()
        host.restore(host.nodes, stopped)
        host.start(host.nodes)
        with trial.span("silent"):
            trial.expect(not host.operate("resume", "--wait=5"), "a digest is good for one resume")
            trial.stays_halted()
        host.kill(host.nodes)
        host.restore(host.nodes, true)
        host.start(host.nodes)
        trial.stays_halted()
        trial.heal("salvage", "--yes")


@scenario("An interrupted salvage can be run again", "w4 w3 notaries zones", leased=True)
def broken_salvage(trial, host):
    """Salvages are killed part of the way through, and the power fails again. At last, all but a few disks go bad."""
    with trial.span("may-halt"):
        for _ in range(6):
            trial.restart(host.nodes, bad=[])
            time.sleep(0.7)
            host.slow(["operator"], trial.pick(2), 0.05)
            salvage = host.begin_operating("salvage", "--yes")
            time.sleep(trial.random.uniform(0.1, 1.5))
            salvage.kill()
            time.sleep(0.5)
            host.mend_links()
        trial.salvage_from_few_true_disks()


@scenario("A salvage that never finished spoils no later one", "w4 w3 racks")
def mistaken_salvage(trial, host):
    """A salvage of five old disks is killed between its gather and its vouch. The next has most of those disks."""
    old, bad = host.snapshots[0], trial.most(Shard.replicas_read)
    time.sleep(2)
    with trial.span("may-halt"):
        trial.stop()  # So that the old disks are of an earlier epoch.
        host.start(host.nodes)
        trial.heal("resume")
        host.kill(host.nodes)
        true = host.snapshot()
        with trial.span("silent"):
            host.restore(host.nodes, old)
            host.start(host.nodes)
            trial.stays_halted()
            before = [bytes_written(host.state(node)) for node in REPLICAS]
            vouches = [it["vouch"] for it in host.ledgers()]
            host.slow(host.nodes, ["operator"], 0.5)
            salvage = host.begin_operating("salvage", "--yes", "--accept-loss")
            # It hears nothing once it has ordered a gather, so it cannot vouch however long the disks take.
            trial.require(wait_until(lambda: any(it["unvouched"] for it in host.ledgers()), 30), "the first salvage gathers")
            host.network.set(host.nodes, ["operator"], HELD)
            gathering = sum(bool(it["unvouched"]) for it in host.ledgers())
            trial.folder.note(f"{gathering} shards gather")
            # A halted replica writes nothing until it has gathered.
            gathered = wait_until(lambda: all(bytes_written(host.state(n)) > before[n] for n in REPLICAS), 30)
            salvage.kill()
            trial.require(gathered, "the first salvage writes to every disk")
            time.sleep(1)
            trial.require([it["vouch"] for it in host.ledgers()] == vouches, "the first salvage is killed before it vouches")
            host.kill(host.nodes)
        host.mend_links()
        host.restore(host.others(bad), true)
        host.start(host.nodes)
        trial.stays_halted()
        trial.heal("salvage", "--yes")
