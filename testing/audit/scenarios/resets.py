"""The operator puts a version back. Nothing from before may undo that, and it may never be done a second time."""

import itertools
import json
import time

from client import Request, value_bytes
from history import Op, now
from host import wait_until
from layouts import Shard
from network import LARGE, TRAP
from recorder import versioned_write, watched_key
from rivals import key_of
from trial import QUIET_PROXY, scenario


class Register:
    """The register that all the readers watch. No version is used twice, which lets the judge rank them."""

    def __init__(self, trial):
        self.trial, self.key = trial, watched_key(trial.target)
        self.good, self.mistaken = itertools.count(1), itertools.count(2**62)

    def write(self, version, way=None):
        way = self.trial.pick(1, self.trial.entrances())[0] if way is None else way
        return self.trial.send(way, versioned_write(self.key, version))[0].outcome

    def read(self):
        return self.trial.send(0, Request("PAWL.GET", [self.key]))[0].seen_version

    def rotate(self):
        self.trial.expect(self.write(next(self.good)) == "ok", "a version above the reset's is taken")

    def freeze(self):
        self.trial.require(self.write(next(self.mistaken)) == "ok", "a mistaken version is taken")
        self.trial.expect(self.write(next(self.good)) == "STALE", "it shuts out the good ones")

    def reset(self, party="operator", meanwhile=None):
        """With `meanwhile`, the command is killed once that has returned."""
        version, start = next(self.good), now()
        value = value_bytes(self.key, f"v{version}").decode()
        command = self.trial.host.begin_operating("reset", self.key, value, f"--version={version}", "--yes", party=party)
        if meanwhile:
            meanwhile()
            command.kill()
        outcome = "UNCERTAIN" if command.wait(90) else "ok"
        self.trial.host.faults["completed reset" if outcome == "ok" else "interrupted reset"] += 1
        with self.trial.folder.ops_file("operator") as file:
            op = Op("operator", "command", "RESET", self.key, version, f"v{version}", start, now(), outcome)
            print(json.dumps(op), file=file)
        self.trial.require(meanwhile or outcome == "ok", "a reset succeeds")


def clear_raced(trial, family):
    """Resets the register that the rivals race for most. To its history that is a delete."""
    key, start = key_of(trial.target, "hot", family), now()
    trial.require(trial.host.operate("reset", key, "--delete", "--version=0", "--yes"), f"a reset of a {family} register succeeds")
    with trial.folder.ops_file("operator") as file:
        print(json.dumps(Op("operator", "command", "DEL", key, 0, None, start, now(), "ok")), file=file)


@scenario("No old disk undoes a reset", "w4 w3 notaries racks", leased=True)
def reset(trial, host):
    """Members that missed a reset, and disks from before or just after it, come back in recoveries and salvages."""
    register = Register(trial)
    with trial.span("may-halt"):
        for halts in (False, True):
            register.freeze()
            frozen = host.snapshot()
            missing = trial.most(Shard.writes)
            host.cut(missing, rest=[*host.others(missing), "operator"])
            register.reset()
            clear_raced(trial, "hash" if halts else "swapped")
            trial.heal()
            for old in (frozen, host.snapshot()):
                victims, bad = trial.most(Shard.heals), trial.most(Shard.replicas_read)
                host.kill(victims := host.nodes if halts else victims)
                host.restore(sorted(set(victims) & set(bad)), old)
                host.start(victims)
                if halts:
                    trial.stays_halted()
                trial.heal(*["salvage", "--yes", "--no-redo"] * halts)
                register.rotate()

        key = trial.key("plain-again", "kept")
        host.ask("set", key, "frozen", f"--version={2**63 - 1}")
        trial.expect(host.operate("reset", key, "--delete", "--version=0", "--yes"), "a reset to version 0 succeeds")
        trial.heal()
        trial.expect(not host.ask("set", key, "plain").returncode, "the register takes plain writes again")


@scenario("A reset in a split network finishes with a write quorum, or changes nothing", "w4 racks")
def reset_in_partition(trial, host):
    """The operator reaches both sides. While neither is a write quorum, a stop is refused likewise."""
    register = Register(trial)
    register.freeze()
    minority = trial.most(Shard.writes)
    host.cut(side := [*minority, host.others(minority)[0]])
    time.sleep(0.1)
    with trial.span("reads", trial.entrances(without=side)):
        time.sleep(2)
        for words in (["reset", register.key, "refused", "--version=1", "--yes"], ["stop"]):
            trial.expect(not host.operate(*words), f"a {words[0]} is refused while no side is a write quorum")
        time.sleep(1)
    # No command follows, so a shard that either had fenced would stay so.
    trial.heal()
    host.cut(minority)
    time.sleep(2)
    with trial.span("may-halt"):
        register.reset()
        trial.heal()
    register.rotate()


@scenario("A reset cannot be replayed", "w4 notaries zones", leased=True)
def held_reset(trial, host):
    """A reset's orders are held back part of the way through, and delivered after another reset and a write."""
    register = Register(trial)
    with trial.span("may-halt"):
        for turn in range(6):

            def hold(seconds=0.2 + 0.2 * turn):
                host.slow(["other operator"], host.nodes, 0.1)
                time.sleep(seconds)
                host.cut_one_way(["other operator"], host.nodes)
                time.sleep(0.3)

            register.freeze()
            register.reset("other operator", hold)
            if turn % 2:
                host.operate("resume", "--wait=5")
            register.reset()
            time.sleep(1)
            register.rotate()
            trial.heal()
            register.rotate()


@scenario("A proxy's late copy of a write cannot undo a reset", "w4 racks", leased=True)
def held_write(trial, host):
    """A proxy's copies of a mistaken write are held back, and delivered after a reset. They must not take effect."""
    register = Register(trial)
    host.start_proxy(QUIET_PROXY)
    with trial.span("may-halt"):
        for reset_first in (False, True, True):
            trial.require(wait_until(lambda: trial.recorder.answers([QUIET_PROXY]), 10), "a proxy joins")
            time.sleep(1)
            held = next(v for v in register.mistaken if len(value_bytes(register.key, f"v{v}")) == LARGE)
            host.network.set([QUIET_PROXY], host.nodes, TRAP)
            trial.require(register.write(held, QUIET_PROXY) == "UNCERTAIN", "a write that is held is uncertain")
            if reset_first:
                register.reset()
            trial.heal()
            # The first turn is the control. It shows that a held copy does arrive, and would take effect.
            trial.expect((register.read() == held) != reset_first, "a held write takes effect, unless a reset came first")
            register.reset()
            trial.heal()
            register.rotate()
