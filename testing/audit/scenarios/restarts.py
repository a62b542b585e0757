"""Restarts within the dynamic bound, after which a shard must heal by itself."""

import time
from functools import partial

from disks import BAD_DISKS
from host import repeat_for, wait_until
from layouts import DEFAULT_LAYOUTS, NOTARIES, REPLICAS, Shard
from network import DROPPED, HELD
from trial import LOADED_PROXIES, scenario


@scenario("Any state folder is safe to restart on", "w4 w3 racks", leased=True)
def bad_disks(trial, host):
    """Each node in turn restarts on each kind of bad disk, until no first copy of anything is left."""
    for turn, disk in enumerate(BAD_DISKS * 2):
        node = turn % len(host.nodes)
        host.snapshot()
        host.restart([node], disk)
        trial.expect(wait_until(partial(host.ready, node), 10), f"a node recovers from a disk that is {disk}")
    trial.heal()


@scenario("A restarted member serves nothing until it has recovered", "w4 w3 notaries racks", leased=True)
def lone_restart(trial, host):
    """Restarted members are shut in with a proxy, and with as many serving ones as are still no read quorum."""
    for disk in ("old", "current"):
        rest = trial.most(lambda shard, up: not shard.reads(set(host.nodes) - up))
        restarted = trial.most(Shard.heals, host.others(rest))[: 1 if disk == "old" else None]
        side = [*rest, *restarted, LOADED_PROXIES[0]]
        host.kill(restarted)
        host.cut(side)
        if disk == "old":
            host.spoil(restarted, disk)
        host.start(restarted)
        time.sleep(0.2)  # For replies that had passed the relay already.
        with trial.span("silent", side):
            time.sleep(5)
        trial.expect(not any(map(host.ready, restarted)), "a member with too few witnesses is not ready")
        trial.heal()


@scenario("An acknowledged write beats a stale majority", "w4 w3 notaries racks", leased=True)
def stale_majority(trial, host):
    """Writes reach exactly a write quorum, and all of it rolls back but for one replica and one notary.

    Those are paused for a while, which leaves only members that missed the writes or have forgotten them.
    """
    holders = host.others(missed := trial.most(Shard.writes))
    host.cut(holders)
    time.sleep(3)
    remember = host.others([*missed, *trial.most(Shard.heals, holders)])
    remember += [] if set(remember) & set(REPLICAS) else trial.pick(1, sorted(set(holders) & set(REPLICAS)))
    host.pause(remember)
    host.restart([node for node in holders if node not in remember], "old")
    host.mend_links()
    with trial.span("silent"):
        time.sleep(5)
    trial.heal()


@scenario("Two notaries, or two replicas, are enough to heal a shard", "notaries racks")
def near_the_bound(trial, host):
    """Only two notaries remember, and then only two replicas. Each time three disks are bad, and nobody is called."""
    for turn in range(4):
        host.snapshot()
        time.sleep(1)
        first = NOTARIES if turn % 2 else REPLICAS
        shards = host.shards()
        rest = trial.most(lambda shard, up: shard.heals(up - set(first)), host.others(first), shards)
        trial.restart([*first, *rest], trial.may_spoil())
        trial.heal()


@scenario("A write made in an outage survives the rollback of its disks", "notaries racks")
def write_in_outage(trial, host):
    """Writes are taken while members are off, and then every replica restarts, with all but one disk of them old.

    With quorums by rack those writes are on three disks, so all three roll back, and only notaries have the values.
    """
    for _ in range(2):
        off = [0, 5] if trial.layout.write_quorum else [0, 1, 5]
        host.kill(off)
        time.sleep(0.5)
        old = host.snapshot()
        with trial.span("serves", trial.entrances(without=off)):
            time.sleep(3)
        host.kill(REPLICAS)
        host.restore(REPLICAS if len(off) == 3 else trial.pick(3, REPLICAS[1:]), old)
        host.start([*REPLICAS, 5])
        trial.heal()


@scenario("Restarts in the middle of recovery are safe", leased=True)
def restart_loop(trial, host):
    """As many as the bound allows keep restarting, often in the middle of a recovery that slow links draw out."""
    victims, bad = trial.most(Shard.heals), trial.may_spoil()
    host.slow(host.others(victims), victims, 0.01)
    for _ in repeat_for(trial.options.seconds / 2):
        trial.restart(trial.pick(trial.random.randint(1, len(victims)), victims), bad)
        time.sleep(trial.random.choice([0.05, 0.2, 0.5, 2]))
    trial.heal()


@scenario("Within the bound, a shard heals from any faults", f"{DEFAULT_LAYOUTS} safe-w4 safe-w3 safe-racks safe-zones", leased=True)
def random_faults(trial, host):
    """Anything goes, so long as a read quorum keeps its memory, and the voters can admit the rest."""
    for _ in range(2):
        bad = trial.may_spoil()
        for _ in repeat_for(trial.options.seconds / 2):
            if trial.random.random() < 0.3:
                host.wake()
                restart_some(trial, host.shards(), bad)
            else:
                disturb(trial, host)
            time.sleep(trial.random.uniform(0.05, 0.6))
        trial.heal()


def restart_some(trial, shards, bad):
    most = trial.most(Shard.heals, trial.host.others(trial.host.leaving), shards)
    victims = most[: trial.random.choice([1, 2, None])]
    trial.restart(victims, bad)
    return victims


def disturb(trial, host):
    """One fault that costs no node its memory, or the end of all such faults."""
    victims, proxy = trial.pick(trial.random.choice([1, 1, 2, 3])), trial.pick(1, LOADED_PROXIES)
    cut, delay = trial.random.choice([HELD, DROPPED]), trial.random.choice([0.005, 0.05, 0.3])
    match trial.random.randrange(14):
        case 0:
            host.pause(victims[:1])
        case 1:
            host.cut(victims, cut)
        case 2:
            host.cut([*victims, *proxy], cut)
        case 3:
            host.cut_one_way(victims, trial.pick(2))
        case 4:
            host.slow(victims, host.nodes, delay)
        case 5:
            host.cut(proxy, cut, victims)
        case 6:
            host.cut_one_way(*trial.pick(2, [proxy, victims]))
        case 7:
            host.slow(*trial.pick(2, [proxy, victims]), delay)
        case 8 if cut == HELD:
            host.pause(proxy)
        case 8:
            host.kill(proxy)
            host.start_proxy(*proxy)
        case _:
            host.snapshot()
            host.mend_links()
            host.wake()
