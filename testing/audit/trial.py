"""One scenario's run: a new cluster under load, the steps that scenarios share, and the verdict."""

import random
import shutil
import subprocess
import time
import traceback
from contextlib import closing, contextmanager

from client import Client
from history import Mark, now
from host import Host, wait_until
from judge import Verdict
from layouts import DEFAULT_LAYOUTS, LAYOUTS, SHARDS, Shard
from network import PROXIES
from recorder import Recorder, describe_target

*LOADED_PROXIES, QUIET_PROXY = PROXIES  # The last is for a scenario to start and use by itself.
SCENARIOS = {}


def scenario(promise, layouts=DEFAULT_LAYOUTS, spare=0, controls="", logins=True, leased=False):
    """Lists a scenario. It may add `spare` nodes. Without `logins`, its cluster takes insecure clients.

    On the layouts in `controls` it is a control, and passes only if a register is found not linearizable.
    If `leased`, it also runs with leases on each of its layouts that has enough nodes for them.
    """

    def register(function):
        function.promise, function.spare, function.controls = promise, spare, controls.split()
        function.layouts, function.logins = layouts.split() + function.controls, logins
        function.layouts += [twin for name in layouts.split() if leased and (twin := f"leased-{name}") in LAYOUTS]
        SCENARIOS[function.__name__.replace("_", "-")] = function
        return function

    return register


class Broken(Exception):
    """A promise failed in a way that leaves the scenario unable to go on."""


class Trial:
    def __init__(self, folder, options, layout, scenario):
        self.folder, self.options, self.layout, self.scenario = folder, options, LAYOUTS[layout], scenario
        self.control = layout in scenario.controls
        self.random = random.Random(f"{options.seed} {folder.path.name}")
        self.failures, self.expectations = [], 0
        self.away = []  # Proxies of which no service is expected.
        folder.path.mkdir(parents=True)
        self.host = host = Host(folder, options, self.layout, scenario.spare, self.random, scenario.logins)
        self.target = describe_target(host.addresses, host.proxies, SHARDS, host.dir / "clients", options)
        self.target["logins"] = scenario.logins
        folder.create(self.target)
        self.recorder = Recorder(folder, options.processes, LOADED_PROXIES)

    def run(self):
        began = time.monotonic()
        try:
            self._play()
        except (Broken, subprocess.TimeoutExpired) as error:
            self.failures.append(str(error))
        except Exception:  # The other trials go on, and this one's records are kept like those of any failure.
            self.failures.append(traceback.format_exc())
        finally:
            self.host.close()
        verdict = Verdict(self.folder.ops(), self.folder.marks(), self.target)
        for failure in self.failures + self.host.crashes:
            verdict.fail(failure, [])
        caught = verdict.bad_registers > 0 and not self.failures + self.host.crashes
        passed = caught if self.control else not verdict.violations
        if passed:
            shutil.rmtree(self.host.root)
            for path in self.folder.path.glob("*.ops"):
                path.unlink()
        counts = {"faults": self.host.faults, "expectations": self.expectations, "seconds": round(time.monotonic() - began)}
        return verdict.summary() | counts | {"passed": passed, "control": self.control}

    def expect(self, holds, promise):
        self.expectations += 1
        if not holds:
            self.folder.note(f"FAILED: {promise}")
            self.failures.append(f"expected that {promise}")

    def require(self, holds, promise):
        self.expectations += 1
        if not holds:
            raise Broken(f"expected that {promise}")

    def pick(self, count, among=None):
        return self.random.sample(self.host.nodes if among is None else among, count)

    def most(self, rule, among=None, shards=None):
        """As many nodes as can be taken away, in a random order, while the rest satisfy `rule` for every shard."""
        shards, taken = shards or self.host.shards(), []
        among = self.host.nodes if among is None else among
        for node in self.pick(len(among), among):
            if all(rule(shard, set(self.host.others([*taken, node]))) for shard in shards):
                taken.append(node)
        return taken

    def may_spoil(self):
        """Nodes whose disks may all be bad at once without losing a register, which is on four disks."""
        return self.most(lambda shard, true: not self.layout.notaries or len(shard.replicas & true) >= 2)

    def restart(self, nodes, bad, disk=None):
        """Only those that are also in `bad` get a bad disk."""
        self.host.kill(nodes)
        self.host.spoil(set(nodes) & set(bad), disk)
        self.host.start(nodes)

    def salvage_from_few_true_disks(self, disk=None, sweep=True):
        """All restart, with as many bad disks as the static bound allows."""
        self.restart(self.host.nodes, self.most(Shard.replicas_read), disk)
        self.stays_halted()
        self.heal("salvage", "--yes", "--no-redo", sweep=sweep)

    def retire(self, nodes):
        self.require(self.host.operate(*self.host.retirement(nodes)), f"nodes {nodes} can be retired")
        self.host.retired(nodes)

    def stop(self):
        self.require(self.host.operate("stop"), "stop succeeds under load")
        self.host.await_exit()
        return self.host.snapshot()

    def key(self, group, family):
        return f"{self.target['prefix']}:{{{group}}}:{family}"

    def send(self, node, *requests):
        with closing(Client(self.folder, f"scenario{now()}", node, protocol=2)) as client:
            ops = client.send(*requests)
        self.require(ops, f"{node} lets a client in")
        return ops

    def entrances(self, without=()):
        """The nodes and proxies that the load goes to."""
        return [party for party in [*self.host.nodes, *LOADED_PROXIES] if party not in [*without, *self.away]]

    @contextmanager
    def span(self, kind, nodes=None, shards=None):
        start = now()
        try:
            yield
        finally:
            self.folder.mark(Mark(kind, start, now(), nodes, shards))

    def heal(self, *command, sweep=True):
        """Ends the faults and starts the ten seconds, which include the operator's command if there is one."""
        self.host.mend_links()
        self.host.wake()
        self.folder.mark(Mark("healed", now(), now(), self.entrances(without=self.host.leaving)))
        deadline = time.monotonic() + 10
        if command:
            self.require(self.host.operate(*command), f"{command[0]} succeeds")
        self.require(wait_until(self._whole, 30), "every member serves after faults stop")
        self.expect(time.monotonic() <= deadline, "every member serves within 10 s")
        wait_until(self._served_everywhere, deadline - time.monotonic())
        time.sleep(1)
        if sweep:
            self.sweep(self.pick(1, self.entrances(without=self.host.leaving)))
        time.sleep(1)

    def sweep(self, nodes):
        missed = self.recorder.sweep(nodes)
        self.expect(missed == 0, f"every cold register can be read at {nodes}, but {missed} could not")

    def stays_halted(self, shards=None):
        """By default, every shard."""

        def reported():
            return [shard.number for shard in self.host.shards() if shard.state == "halted"] == (shards or [*range(SHARDS)])

        with self.span("silent", shards=shards):
            self.expect(wait_until(reported, 10), "status reports exactly the shards past the bound as halted")
            time.sleep(1)  # A node's view of its peers may be half a second old.
            with self.span("halted", shards=shards):
                time.sleep(1.5)

    def _play(self):
        self.host.start(self.host.nodes)
        self.require(self.host.operate("init"), "init succeeds")
        self.require(wait_until(self._whole, 30), "every member serves after init")
        for proxy in LOADED_PROXIES:
            self.host.start_proxy(proxy)
        self.recorder.start()
        try:
            for _ in range(2):
                self.host.snapshot()
                time.sleep(0.5)
            self.scenario(self, self.host)
        finally:
            self.recorder.stop()

    def _whole(self):
        return all(map(self.host.ready, self.host.others(self.host.leaving)))

    def _served_everywhere(self):
        """Holds the next fault back until the probes have had their chance. The judge decides from their record."""
        return self.recorder.answers(self.entrances(without=self.host.nodes))
