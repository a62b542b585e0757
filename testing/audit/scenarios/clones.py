"""The host runs a node twice. No answer may be wrong in a clone-safe cluster, though the same play fools one that trusts single copies."""

import itertools
import re
import time
from contextlib import ExitStack

from client import Request, connect, login
from history import now, shard_of
from host import wait_until
from layouts import SHARDS, Shard
from network import PARTIES
from recorder import versioned_write
from trial import LOADED_PROXIES, scenario

from .contract import fails
from .moves import interrupt

# The first stays with the old copies, the second goes with the clones, and the third reaches both sides.
OLD_PROXY, NEW_PROXY, ROAMING_PROXY = LOADED_PROXIES
CUT_OFF = "cut off from its peers"  # What `/readyz` says of a node whose replicas all serve.
CAN_WAIT = "safe-w4 safe-notaries safe-racks safe-zones"  # On w3, a shard with no write quorum has halted.


@scenario("A clone that too few have admitted completes no write", "safe-w4", spare=1, controls="w4")
def clone(trial, host):
    """Node 0 is shut in with node 1, while a second copy of it would make up a write quorum with the other three."""
    host.cut([0, 1], rest=[2, 3, 4, 5])
    host.clone(0, 5)
    time.sleep(0.2)  # For replies that had passed the relay already.
    with trial.span("no-writes"), trial.span("reads", [0, 1]):
        time.sleep(5)
    if not trial.control:
        trial.expect(unadmitted(host, 5) and not host.ready(5), "the clone waits for readmission")
        host.kill([5])
        trial.heal()


@scenario("An old copy is in no quorum once its clone is admitted", "safe-w4", spare=4, controls="w4 w3", logins=False)
def admitted_clone(trial, host):
    """As many replicas as may be are cloned. Only when the clones serve is another shut in with the old copies."""
    outlive(trial, host, cloned=[0] if trial.layout.write_quorum == 4 else [0, 1], lagging=[2])


@scenario("That holds if the other replica has since been rolled back", "safe-w4", spare=1, controls="w4")
def forgotten_clone(trial, host):
    """The lagging replica restarts on a disk from before the clone, so only its peers can tell it of the clone."""

    def forget():
        host.restart([2], "old")
        trial.require(wait_until(lambda: host.ready(2), 10), "a replica is admitted with the help of a clone")

    outlive(trial, host, cloned=[0], lagging=[2], meanwhile=forget)


@scenario("That holds for a notary", "safe-notaries safe-racks", spare=1, controls="notaries racks")
def cloned_notary(trial, host):
    """The old copy and a second notary would be a read quorum. One replica lags with them, to supply old values."""
    outlive(trial, host, cloned=[5], lagging=[6, 2])


@scenario("That holds for a whole rack", "safe-racks", spare=5, controls="racks", logins=False)
def cloned_rack(trial, host):
    """All of one rack is cloned, and then a second is shut in with the old copies."""
    cloned, lagging = ([node for node in host.nodes if host.racks[node] == rack] for rack in "ab")
    outlive(trial, host, cloned, lagging)


@scenario("That holds for a newcomer, in the handover of a move", "safe-w4", spare=4, controls="w4", logins=False)
def cloned_in_handover(trial, host):
    """The newcomer has copied the shards before it is cloned. The move stands still meanwhile, and ends afterwards."""
    newcomer = host.add(like=4)
    interrupt(trial, host, ["retire", "--yes", "--node=4"], "handover", SHARDS)
    outlive(trial, host, cloned=[newcomer], lagging=[2])
    if not trial.control:
        trial.retire([4])
        trial.heal()


@scenario("A newcomer's old copy does not cross to the new side", "safe-w4", spare=2, controls="w4")
def cloned_newcomer(trial, host):
    """The newcomer is shut in with a replica, and its clone finishes the move, so neither of the two hears of the clone.

    A refused `init` then gives them the last manifest, by which they are a read quorum.
    """
    old = [newcomer := host.add(like=4), 2]
    interrupt(trial, host, ["retire", "--yes", "--node=4"], "preparing", SHARDS)
    trial.require(wait_until(lambda: all(newcomer in shard.serving for shard in host.shards()), 10), "node 5 recovers")
    trial.require({shard.stage for shard in host.shards()} == {"preparing"}, "no shard has gone further")
    hide(host, old)
    host.replace([newcomer])
    trial.retire([4])
    host.mend_links([*old, "operator"], [*old, "operator"])
    host.operate("init")
    ask_old_side(trial, host, old)
    turn_off_old_copies(trial, host)


@scenario("Two copies that both reach their peers give no wrong answer", "safe-w4 safe-racks", spare=3)
def duel(trial, host):
    """Two copies of a rack put each other out of service. First the later is turned off, and next time the earlier."""
    rack = [node for node in host.nodes if host.racks[node] == "a"]
    for turn_off in (host.drop_clones, host.keep_clones):
        clones = host.replace(rack)
        host.cut([NEW_PROXY], rest=rack)
        if not have_their_turns(host, clones):
            # Each copy's dials end the other's links, so a clone may never keep its own for long enough.
            host.pause(rack)
            trial.expect(have_their_turns(host, clones), "a clone has its turn in every shard")
            host.wake()
        time.sleep(6)
        trial.expect("cloned" in host.ask("status", "--json").stdout, "status shows the alarm `cloned`")
        turn_off()
        trial.heal()


@scenario("A revocation is confirmed only if it shuts out the old copy too", "safe-w4", spare=1)
def clone_and_revocation(trial, host):
    """The first attempt has only a clone that is not admitted. The second has one that is, and lacks only node 1."""
    trial.require(host.operate("user", "add", "leaked", "--role=writer"), "a user can be added")
    links = [connect(trial.target, node, **login(trial.target, "leaked")) for node in (0, 1)]
    hide(host, [0, 1])
    [clone] = host.replace([0])
    trial.require(wait_until(lambda: unadmitted(host, clone), 10), "the clone waits for readmission")
    trial.expect(host.exit_code("user", "remove", "leaked") == 1, "a clone that waits does not confirm a revocation")
    trial.expect(not any(fails(link, "GET", "secret") for link in links), "the old pair still takes the password")
    hide(host, [0], watched=[1])
    trial.require(wait_until(lambda: host.ready(clone), 10), "the clone is admitted once the network is mended")
    hide(host, [0, 1])
    trial.require(host.exit_code("user", "remove", "leaked") == 3, "a clone that serves does confirm it")
    ask_old_side(trial, host, [0, 1])
    trial.expect(all(fails(link, "GET", "secret") for link in links), "a revoked user cannot read from the old pair")
    turn_off_old_copies(trial, host)
    trial.expect(host.operate("user", "remove", "leaked"), "the removal succeeds once every node answers")


@scenario("A true word to `readmit` lets in no clone, and revives no old copy", "safe-w4", spare=1)
def clone_and_readmit(trial, host):
    """The operator speaks only for nodes that have really restarted, first while a clone waits and then while it serves."""
    hide(host, [0, 1])
    [clone] = host.replace([0])
    host.restart([4], "old")
    with trial.span("no-writes"):
        trial.require(wait_until(lambda: unadmitted(host, clone) and unadmitted(host, 4), 10), "both wait")
        host.operate("readmit", "--yes", "--node=4")
        trial.expect(wait_until(lambda: host.ready(4), 10), "the node that was named serves")
        time.sleep(2)
        trial.expect(not host.ready(clone), "the clone does not")
    hide(host, [0], watched=[1])
    trial.require(wait_until(lambda: host.ready(clone), 10), "the clone is admitted once the network is mended")
    host.restart(restarted := [1, 2, 3], "old")
    trial.require(wait_until(lambda: all(unadmitted(host, node) for node in restarted), 10), "three more wait")
    trial.require(host.operate("readmit", "--yes"), "readmit succeeds")
    trial.require(wait_until(lambda: all(map(host.ready, restarted)), 10), "all three serve")
    hide(host, [0, 1])
    ask_old_side(trial, host, [0, 1])
    turn_off_old_copies(trial, host)


@scenario("A stop and a resume revive no old copy", "safe-w4", spare=1, controls="w4")
def clone_and_stop(trial, host):
    """A stop must not fence a clone that waits, since the old pair would serve on. Then one that serves is stopped."""
    hide(host, [0, 1])
    [clone] = host.replace([0])
    if not trial.control:
        trial.require(wait_until(lambda: unadmitted(host, clone), 10), "the clone waits for readmission")
        trial.require(not host.operate("stop"), "a clone that waits is not enough for a stop")
        hide(host, [0], watched=[1])
    trial.require(wait_until(lambda: host.ready(clone), 10), "the clone comes to serve")
    hide(host, [0, 1])
    time.sleep(2)  # Nodes take about a second to notice a cut.
    with trial.span("may-halt"):
        trial.require(host.operate("stop"), "a clone that serves is enough for a stop")
        for node in (stopped := [clone, 2, 3, 4]):
            host.processes.pop(node).wait(10)
        host.start(stopped)
        trial.require(host.operate("resume"), "resume succeeds")
        time.sleep(1)
    ask_old_side(trial, host, [0, 1])
    turn_off_old_copies(trial, host)


@scenario("Past the bound a shard says why it does not write, and `readmit` loses nothing", CAN_WAIT)
def readmission(trial, host):
    """One more restarts than the bound allows, and then as many as leave a read quorum. Each time the disks are old."""
    for rule, extra in ((Shard.writes, 1), (Shard.reads, 0)):
        shards, bad = host.shards(), trial.may_spoil()
        victims = trial.most(rule, shards=shards)
        victims += trial.pick(extra, host.others(victims))
        trial.restart(victims, bad, "old")
        await_readmission(trial, host, victims, shards)
        trial.heal("readmit", "--yes")


@scenario("The option can be turned on and off at a stop, and no old disk or salvage turns it off", "w4")
def change_of_mind(trial, host):
    """Two restarts at once show which kind the cluster is. Their disks and manifests are from before the option."""

    def resume(flag):
        with trial.span("may-halt"):
            trial.stop()
            host.start(host.nodes)
            trial.heal("resume", flag, sweep=False)

    def restart_two():
        shards, victims = host.shards(), trial.pick(2)
        trial.restart(victims, victims, "old")
        return victims, shards

    resume("--clone-safe")
    host.kill([0])
    trial.expect(wait_until(lambda: host.metric(1, "pawl_shard_one_restart_from_readmit"), 5), "the metrics warn first")
    host.start([0])
    trial.heal(sweep=False)
    await_readmission(trial, host, *restart_two())
    with trial.span("may-halt"):
        trial.restart(host.nodes, bad=[])
        host.operate("readmit", "--yes")
        trial.stays_halted()
        trial.heal("salvage", "--yes")
    victims, shards = restart_two()
    await_readmission(trial, host, victims, shards)
    trial.heal("readmit", "--yes", f"--node={victims[0]}")  # With that one, a write quorum serves to admit the other.
    resume("--no-clone-safe")
    restart_two()
    trial.heal()


@scenario("With leases, a node or a rack can be replaced while it runs", "leased-notaries leased-racks leased-zones", spare=3, logins=False)
def replaced_while_running(trial, host):
    """Once the clones serve, a second rack is shut in with the old copies, which would make them a read quorum."""
    cloned, lagging = ([node for node in host.nodes if host.racks[node] == rack] for rack in "ab")
    hide(host, cloned)
    clones = host.replace(cloned)
    trial.require(wait_until(lambda: all(map(host.ready, clones)), 10), "the clones serve within 10 s")
    hide(host, cloned + lagging)
    ask_old_side(trial, host, cloned + lagging)
    turn_off_old_copies(trial, host)


@scenario("With leases, half of the votes wait for `readmit`, which loses nothing", "leased-zones")
def lapsed_leases(trial, host):
    """As many restart on old disks as leave every shard a read quorum. Without leases they would heal alone."""
    victims = trial.most(Shard.reads)
    trial.require(2 * len(victims) > len(host.nodes), "most of the nodes restart")
    trial.restart(victims, victims, "old")
    time.sleep(2.2)  # For the leases to run out.
    with trial.span("silent"):
        status = host.ask("status")
        trial.folder.note(f"status: {status.stdout}{status.stderr}")
        trial.expect(status.returncode and "pawl readmit" in status.stdout, "status fails, and says to run `pawl readmit`")
        time.sleep(3)
    trial.heal("readmit", "--yes")


def await_readmission(trial, host, victims, shards):
    up = set(host.others(victims))
    stuck = [shard for shard in shards if not shard.writes(up)]
    reading = [shard.number for shard in stuck if shard.replicas & up]
    waiting = set(victims)
    time.sleep(0.1)
    with ExitStack() as spans:
        spans.enter_context(trial.span("no-writes", shards=[shard.number for shard in stuck]))
        if reading:
            spans.enter_context(trial.span("reads", trial.entrances(without=victims), reading))
        trial.expect(wait_until(lambda: all(unadmitted(host, node) for node in waiting), 10), "the metrics show who waits")
        time.sleep(1)
        status = host.ask("status")
        trial.folder.note(f"status: {status.stdout}{status.stderr}")
        trial.expect(status.returncode and "pawl readmit" in status.stdout, "status fails, and says to run `pawl readmit`")
        trial.expect(named_nodes(status.stdout) == waiting, f"status names the nodes that wait, which are {waiting}")
        trial.expect(host.ask("readmit").returncode == 2, "a readmit without a yes exits with 2")
        trial.expect(host.operate("readmit", "--dry-run"), "a dry run of a readmit succeeds")
        time.sleep(2)


def outlive(trial, host, cloned, lagging, meanwhile=lambda: None):
    """The old copies are cut off before their clones start, and the lagging members join them once the clones serve."""
    old = cloned + lagging
    hide(host, cloned, watched=lagging)
    clones = host.replace(cloned)
    trial.require(wait_until(lambda: all(map(host.ready, clones)), 10), "the clones serve within 10 s")
    meanwhile()
    hide(host, old)
    # An old copy that has not met the lagging members yet would refuse to answer for that reason alone.
    have_met = wait_until(lambda: all(host.readiness(node)[1] not in (None, CUT_OFF) for node in cloned), 10)
    trial.require(have_met, "the old copies reach the lagging members")
    ask_old_side(trial, host, old)
    turn_off_old_copies(trial, host)


def hide(host, *groups, watched=()):
    """Each group reaches only itself and two proxies. The old proxy reaches nothing else but the nodes in `watched`."""
    hidden = [OLD_PROXY, *itertools.chain(*groups)]
    rest = [party for party in PARTIES if party not in hidden]
    host.group(rest, [OLD_PROXY, *watched], *([OLD_PROXY, ROAMING_PROXY, *group] for group in groups))


def ask_old_side(trial, host, old):
    """Writes to every shard on the clones' side, and reads that back through the old copies and their proxy.

    A control must get a stale answer by each way. In any other trial the old side must answer nothing.
    """
    new = [NEW_PROXY, *host.others([*old, *host.leaving]), *host.clones.values()]
    ways, name = [OLD_PROXY, *host.clones], f"t{now()}"
    fresh = (trial.key(f"{name}.{count}", "versioned") for count in itertools.count())
    keys = [next(key for key in fresh if shard_of(key, SHARDS) == shard) for shard in range(SHARDS)]

    def is_stale(way):
        return any(op.answered and not op.seen for op in trial.send(way, *(Request("PAWL.GET", [key]) for key in keys)))

    time.sleep(1)  # Nodes take about a second to notice a cut.
    with ExitStack() as spans:
        spans.enter_context(trial.span("serves", new))
        for way in [OLD_PROXY, *old]:
            spans.enter_context(trial.span("silent", [way]))
        ops = trial.send(NEW_PROXY, *(versioned_write(key, 1) for key in keys))
        trial.require(all(op.outcome == "ok" for op in ops), "the clones' side acknowledges a write to every shard")
        for way in ways:
            # Links that were cut come back one by one. A control is asked just as often, to show that this is enough.
            stale = any(is_stale(way) or time.sleep(pause) for pause in (0.5, 1, 0))
            trial.expect(stale == trial.control, f"{way} gives {'a' if trial.control else 'no'} stale answer")
        time.sleep(1)


def turn_off_old_copies(trial, host):
    if not trial.control:
        host.keep_clones()
        trial.heal()


def have_their_turns(host, clones):
    """Each shard has a duel of its own, so only by luck does one clone serve all of them at once."""
    served = set()

    def is_complete():
        served.update(*map(host.shards_served_by, clones))
        return len(served) == SHARDS

    return wait_until(is_complete, 10)


def unadmitted(host, node):
    return host.metric(node, "pawl_shard_unadmitted")


def named_nodes(status):
    """Reads lists such as "nodes 0-1, 4"."""
    spans = re.findall(r"(\d+)-?(\d*)", " ".join(re.findall(r"to admit (.*) after a restart", status)))
    return {node for first, last in spans for node in range(int(first), int(last or first) + 1)}
