"""Shards move while they serve, and the host brings back whatever the move has left behind."""

import signal
import time
from pathlib import Path

from history import Mark, now
from host import repeat_for, wait_until
from layouts import DEFAULT_LAYOUTS, Shard
from network import DROPPED, MOST_NODES
from trial import LOADED_PROXIES, scenario

from .halts import FOREVER
from .resets import Register
from .restarts import disturb, restart_some

STAGES = ["preparing", "joint", "committed", "handover"]
EVERY_NODE = list(range(MOST_NODES))


@scenario("Moves fail no request, and can be interrupted or called off", f"{DEFAULT_LAYOUTS} safe-w4 safe-zones", spare=3, leased=True)
def grow_and_shrink(trial, host):
    """With no fault, moves cost no request. The command is killed at each stage, and one move is called off."""
    old = trial.pick(3)
    with trial.span("serves", trial.entrances(without=old)):
        for node in old:
            host.add(like=node)
        for stage in STAGES:
            interrupt(trial, host, ["rebalance", "--yes"], stage)
            time.sleep(1)
            if stage == "joint":
                trial.require(host.operate("rebalance", "--abandon", "--yes"), "a move can be abandoned")
                trial.expect(not any(shard.stage for shard in host.shards()), "nothing moves after that")
        trial.require(host.operate("rebalance", "--yes"), "an interrupted rebalance carries on")
        trial.expect(set(host.nodes) == members(host), "every new node is given shards")
        trial.retire(old)
        trial.expect(set(host.nodes) == members(host), "retired nodes are in no shard")
        await_exit(trial, host, old)
    trial.heal()
    host.restart(trial.most(Shard.heals, trial.may_spoil()), "empty")  # These know only their first manifest.
    trial.heal()


@scenario("Restarts, a reset, a stop and a salvage are safe at each stage of a move", "w4 w3 notaries racks", spare=len(STAGES), leased=True)
def halt_in_move(trial, host):
    """At each stage of a move come restarts up to the bound, a reset, a planned stop, and a salvage."""
    register = Register(trial)
    with trial.span("may-halt"):
        for stage in STAGES:
            before, [node] = host.snapshot(), trial.pick(1, sorted(set(host.nodes) - host.diskless))
            host.add(like=node)
            interrupt(trial, host, ["retire", "--yes", f"--node={node}"], stage)
            for halts in (False, True):
                shards = host.shards()
                bad = trial.most(lambda shard, true: shard.replicas_read(true - shard.moving), shards=shards)
                victims = host.nodes if halts else trial.most(Shard.heals, shards=shards)
                host.kill(victims)
                host.restore(sorted(set(victims) & set(bad))[: None if halts else 3], before)
                host.start(victims)
                if halts:
                    trial.stays_halted()
                trial.heal(*["salvage", "--yes", "--no-redo"] * halts)
            register.freeze()
            register.reset()
            trial.stop()
            host.start(host.nodes)
            trial.heal("resume")
            trial.retire([node])
        trial.heal()


@scenario("A manifest that is delivered late restarts no move", "w4 notaries zones", spare=len(STAGES))
def held_move(trial, host):
    """The manifest that ends each stage is held back while the move is abandoned, and is delivered afterwards."""
    for stage in STAGES:
        host.add(like=trial.pick(1)[0])
        command = pause_at(trial, host, ["rebalance", "--yes"], stage, "other operator")
        host.cut_one_way(["other operator"], host.nodes)
        command.send_signal(signal.SIGCONT)
        time.sleep(1)
        command.kill()
        command.wait()
        with trial.span("serves", trial.entrances()):
            trial.require(host.operate("rebalance", "--abandon", "--yes"), "a move can be abandoned")
            time.sleep(1)
            trial.heal()
        trial.expect(not any(shard.stage for shard in host.shards()), "a late manifest starts no move")
        trial.restart(trial.most(Shard.heals), trial.may_spoil(), "old")
        trial.heal()


@scenario("Retired nodes answer nothing, even all together on their old disks", "w4 w3 notaries racks", spare=8)
def old_cluster(trial, host):
    """Every node is replaced while it is cut off, so that each keeps running with what it last knew.

    A proxy that has been cut off since before the first move then reaches them all. After that they meet each other,
    some with their memory and the rest with the disks and manifests of the first day. None of this may answer.
    """
    old, stale = list(host.nodes), LOADED_PROXIES[-1]
    trial.away = [stale]
    authority = Path(trial.folder.target()["credentials"], "ca.pem")
    first_authority = authority.read_bytes()
    host.cut([stale], DROPPED, [node for node in EVERY_NODE if node not in old])
    host.pause([stale])
    for node in old:
        host.add(like=node)
    groups = []
    while left := [node for node in old if node in host.nodes]:
        groups.append(group := trial.most(Shard.writes, left))
        host.cut(group, DROPPED, [party for party in [*EVERY_NODE, "operator", "anyone else"] if party not in group])
        trial.retire(group)
    trial.require(all(host.processes[node].poll() is None for node in old), "the retired nodes are still running")
    # `retire` has put their names out of trust. Only clients that keep the first file can still ask them.
    (kept := authority.with_suffix(".kept")).write_bytes(first_authority)
    kept.replace(authority)
    trial.folder.mark(Mark("may-halt", now(), FOREVER, [*old, stale]))

    with trial.span("silent", [*old, stale]), trial.span("serves", trial.entrances()):
        host.wake()
        time.sleep(3)
        for remember in (groups[0], []):
            host.kill(revived := [node for node in old if node not in remember])
            host.restore(revived, host.snapshots[0])
            host.start(revived)
            host.mend_links(old, old)
            time.sleep(3)
    with trial.span("silent", old):
        trial.heal()


@scenario("Nodes that are rolled back to before the others were added still heal", "w4 notaries", spare=6)
def first_manifest(trial, host):
    """All but two of the first nodes are replaced. Those two then restart, and know of no node that remembers.

    Where there are nodes that are notaries only, one of them is kept, since it forgets the manifest at every start.
    """
    for node in (replaced := trial.pick(len(host.nodes) - 2, host.others(sorted(host.diskless)[:1]))):
        host.add(like=node)
    trial.retire(replaced)
    await_exit(trial, host, replaced)  # Until then they would pass the newest manifest on.
    host.kill(founders := host.nodes[:2])
    host.restore(founders, host.snapshots[0])
    host.start(founders)
    trial.heal()


@scenario("A cluster gains and gives up racks and notaries while it serves", "w4", spare=3)
def change_rules(trial, host):
    """A cluster with counted quorums gains racks and notaries, survives what only those survive, and gives them up."""
    with trial.span("serves", trial.entrances()):
        for node in range(3):
            host.add(like=node)
        trial.require(host.operate("rebalance", "--yes", "--notaries=3", "--racks=a,b,c,a,b,c,a,b"), "notaries come")
    rack = [0, 3, 6]
    with trial.span("serves", trial.entrances(without=rack)):
        host.kill(rack)
        time.sleep(3)
    host.restore(rack, host.snapshots[0])
    host.start(rack)
    trial.heal()
    with trial.span("serves", trial.entrances()):
        trial.require(host.operate("rebalance", "--yes", "--notaries=0"), "notaries go")
    trial.expect(not any(shard.notaries for shard in host.shards()), "no shard has notaries after that")
    host.restart(trial.most(Shard.heals), "old")
    trial.heal()


@scenario("Moves are safe amid random faults", spare=3, leased=True)
def random_moves(trial, host):
    """Nodes are added and retired amid random faults within the bound. The command is killed, cut off and slowed too."""
    for _ in range(3):
        [node] = trial.pick(1)
        host.add(like=node)
        for words in (["rebalance", "--yes"], ["retire", "--yes", f"--node={node}"]):
            # Which shards a node is in may change, so any three disks stand for what a shard can lose.
            bad = trial.pick(3) if trial.layout.notaries else host.nodes
            host.leaving |= {node} if words[0] == "retire" else set()
            move_amid_faults(trial, host, words, bad)
            trial.heal()
            trial.require(host.operate(*words), f"{words[0]} finishes once faults have stopped")
        host.retired([node])
    trial.heal()


def move_amid_faults(trial, host, words, bad):
    command = None
    for _ in repeat_for(trial.options.seconds / 3):
        draw = trial.random.random()
        if command is None or command.poll() is not None:
            command = host.begin_operating(*words, f"--at-once={trial.random.choice([1, 2, 8])}")
        if draw < 0.3:
            host.wake()
            command.send_signal(signal.SIGSTOP)  # Or the members might change between the status and the restarts.
            shards = host.shards()
            if restart_some(trial, shards, bad):
                host.faults.update({f"restart in {shard.stage}" for shard in shards if shard.stage})
            command.send_signal(signal.SIGCONT)
        elif draw < 0.4:
            host.faults["command killed"] += 1
            command.kill()
            command.wait()
            if draw < 0.33:
                command = host.begin_operating("rebalance", "--abandon", "--yes")
        elif draw < 0.45:
            host.cut_one_way(*trial.pick(2, [["operator"], trial.pick(2)]))
        else:
            disturb(trial, host)
        host.slow(host.nodes, ["operator"], 0.02)  # So that the moves last as long as the faults.
        time.sleep(trial.random.uniform(0.05, 0.5))
    command.kill()


def interrupt(trial, host, words, stage, at_once=4):
    pause_at(trial, host, words, stage, "operator", at_once).kill()
    host.mend_links()


def pause_at(trial, host, words, stage, party, at_once=4):
    """Lets a command run for one round trip at a time, and leaves it paused when some shard is at `stage`."""

    def step():
        command.send_signal(signal.SIGCONT)
        time.sleep(0.08)
        command.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        return any(shard.stage == stage for shard in host.shards())

    host.slow(host.nodes, [party], 0.1)
    command = host.begin_operating(*words, f"--at-once={at_once}", party=party)
    trial.require(wait_until(step, 30), f"a move is interrupted in the stage {stage}")
    host.faults["command killed"] += 1
    return command


def await_exit(trial, host, retired):
    trial.expect(wait_until(lambda: all(host.processes[n].poll() == 0 for n in retired), 10), "retired nodes exit")


def members(host):
    return {node for shard in host.shards() for node in shard.replicas | shard.notaries}
