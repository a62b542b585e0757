"""One scenario's run: a new cluster under load, the steps that scenarios share, and the verdict."""

import random
import shutil
import subprocess
import time
from contextlib import contextmanager

from history import Mark, now
from host import NODES, SHARDS, Host, wait_until
from judge import Verdict
from recorder import Recorder, describe_target


class Broken(Exception):
    """A promise failed in a way that leaves the scenario unable to go on."""


class Trial:
    def __init__(self, folder, options, write_quorum, outsider):
        self.folder, self.options = folder, options
        self.write_quorum, self.read_quorum = write_quorum, len(NODES) - write_quorum + 1
        self.random = random.Random(f"{options.seed} {folder.path.name}")
        self.failures, self.expectations = [], 0
        folder.path.mkdir(parents=True)
        self.host = Host(folder, options, write_quorum, self.random, outsider)
        folder.create(describe_target(self.host.addresses, SHARDS, str(self.host.dir / "clients"), options.registers))
        self.recorder = Recorder(folder, options.processes)

    def run(self, scenario):
        try:
            self.host.start(self.host.nodes)
            self.require(self.host.operate("init"), "init succeeds")
            self.require(wait_until(self._whole, 30), "every replica serves after init")
            self.recorder.start()
            try:
                for _ in range(2):
                    self.host.snapshot()
                    time.sleep(0.5)
                scenario(self, self.host)
            except (Broken, subprocess.TimeoutExpired) as error:
                self.failures.append(str(error))
            finally:
                self.recorder.stop()
        finally:
            self.host.close()
            shutil.rmtree(self.host.dir)
        verdict = Verdict(self.folder.ops(), self.folder.marks(), self.folder.target())
        for failure in self.failures + self.host.crashes:
            verdict.fail(failure, [])
        return verdict.summary() | {"faults": self.host.faults, "expectations": self.expectations}

    def expect(self, holds, promise):
        self.expectations += 1
        if not holds:
            self.failures.append(f"expected that {promise}")

    def require(self, holds, promise):
        self.expectations += 1
        if not holds:
            raise Broken(f"expected that {promise}")

    def pick(self, count, among=NODES):
        return self.random.sample(among, count)

    @contextmanager
    def span(self, kind, nodes=None):
        start = now()
        try:
            yield
        finally:
            self.folder.mark(Mark(kind, start, now(), nodes))

    def heal(self, *command):
        """Ends the faults and starts the ten seconds, which include the operator's command if there is one."""
        self.host.mend_links()
        self.host.wake()
        self.folder.mark(Mark("healed", now(), now()))
        deadline = time.monotonic() + 10
        if command:
            self.require(self.host.operate(*command), f"{command[0]} succeeds")
        self.require(wait_until(self._whole, 30), "every replica serves after faults stop")
        self.expect(time.monotonic() <= deadline, "every replica serves within 10 s")
        time.sleep(1)
        self.sweep(self.pick(1))
        time.sleep(1)

    def sweep(self, nodes):
        missed = self.recorder.sweep(nodes)
        self.expect(missed == 0, f"every cold register can be read, but {missed} could not")

    def stays_halted(self):
        with self.span("silent"):
            halted = wait_until(lambda: all(shard["state"] == "halted" for shard in self.host.status()), 10)
            self.expect(halted, "status reports every shard as halted")
            time.sleep(1)  # A node's view of its peers may be half a second old.
            with self.span("halted"):
                time.sleep(1.5)

    def _whole(self):
        return all(map(self.host.ready, self.host.nodes))
