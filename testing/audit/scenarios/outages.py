"""Members go away without losing anything. What is left must serve exactly as the table of quorums says."""

import time
from contextlib import ExitStack

from client import FAILURES, Request, connect
from history import SECOND
from host import wait_until
from layouts import Shard
from network import HELD
from trial import LOADED_PROXIES, scenario


@scenario("What is left serves exactly as the quorums say", leased=True)
def quorums(trial, host):
    """The most that leave a write quorum go, then one more, then the most that leave a read quorum, and one more."""
    for rule in (Shard.writes, Shard.reads):
        for extra in (0, 1):
            shards = host.shards()
            gone = trial.most(rule, shards=shards)
            gone += trial.pick(extra, host.others(gone))
            up, ways = set(host.others(gone)), trial.entrances(without=gone)
            lapses = not shards[0].keeps_leases(up)
            killed = not lapses and all(shard.reads(up) for shard in shards) and trial.random.random() < 0.5
            bad = trial.may_spoil()
            (host.kill if killed else host.pause)(gone)
            time.sleep(2.2 if lapses else 0.1)
            with ExitStack() as spans:
                for kind in ("serves", "reads", "no-writes", "silent"):
                    if numbers := [shard.number for shard in shards if kind in due(shard, up, shards)]:
                        spans.enter_context(trial.span(kind, ways, numbers))
                time.sleep(5)
            if killed:
                host.spoil(set(gone) & set(bad), "old")
                host.start(gone)
            trial.heal()


def due(shard, up, shards):
    if not shard.keeps_leases(up):
        return ["silent"]
    if shard.writes(up):  # An MGET or a pipeline that names a worse shard too may fail with it.
        return ["serves" if all(other.writes(up) for other in shards) else "reads"]
    if shard.reads(up):
        return ["no-writes", "reads"] if shard.replicas & up else ["no-writes"]
    return ["silent"]


@scenario("The loss of a rack fails no request elsewhere", "w4 racks zones safe-racks safe-zones", leased=True)
def rack_outage(trial, host):
    """One rack after another loses power, freezes, goes silent, or is cut from the nodes but not the proxies."""
    faults = {
        "power": host.kill,
        "frozen": host.pause,
        "silent": lambda rack: host.cut(rack, HELD, [*host.others(rack), *LOADED_PROXIES]),
        "cut off": lambda rack: host.cut(rack, HELD),
    }
    for turn, (name, fault) in enumerate(faults.items()):
        rack = [node for node in host.nodes if host.racks[node] == "abc"[turn % 3]]
        with trial.span("serves", trial.entrances(without=rack)):
            fault(rack)
            time.sleep(4)
            if name == "power":
                host.spoil(rack, "old")
                host.start(rack)
            trial.heal()


@scenario(
    "Nodes restarted one at a time fail no request elsewhere, and `--can-stop` is right",
    "w4 notaries zones safe-w4 safe-zones",
    leased=True,
)
def rolling_restart(trial, host):
    """The runbook's upgrade. While each node is down, the operator asks whether another may be stopped too."""
    for node in host.nodes:
        shards, [second] = host.shards(), trial.pick(1, host.others([node]))
        trial.require(wait_until(lambda node=node: host.can_stop(node), 10), "a whole cluster can spare any node")
        with trial.span("serves", trial.entrances(without=[node])):
            trial.expect(host.terminate(node) == 0, "a node exits cleanly on SIGTERM")
            enough = all(shard.writes(set(host.others([node, second]))) for shard in shards)
            trial.expect(host.can_stop(second) == enough, f"--can-stop says {enough} of {second} while {node} is down")
            host.start([node])
            trial.heal(sweep=False)
    trial.sweep(trial.pick(1))


@scenario("A node that is cut off refuses at once", "w4 notaries zones", leased=True)
def cut_off(trial, host):
    """A node that hears no peer soon refuses at once, and tells clients to leave."""
    [node] = trial.pick(1)
    host.cut([node], HELD)
    time.sleep(1.5)
    with trial.span("silent", [node]):
        ops = [trial.send(node, Request("SET", [trial.key("cut", "kept")], 0, f"cut{n}"))[0] for n in range(9)]
        trial.expect({op.outcome for op in ops} == {"TRYAGAIN"}, "a node that is cut off answers TRYAGAIN")
        trial.expect(sorted(op.end - op.start for op in ops)[4] < SECOND // 5, "it does not wait first")
        trial.expect("LOADING" in greeting(trial, node).upper(), "it answers a greeting with LOADING")
    trial.heal()
    trial.expect(greeting(trial, node) == "True", "it answers a greeting again afterwards")
    trial.send(node, Request("GET", [trial.key("cut", "kept")]))


def greeting(trial, node):
    try:
        return str(connect(trial.target, node, protocol=2).ping())
    except FAILURES as error:
        return repr(error)
