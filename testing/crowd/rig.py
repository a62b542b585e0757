"""One cluster with its crowd, and every answer that it has given."""

import contextlib
import json
import resource
import shutil
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

import cores
import size
from launcher import joined, spawn
from network import INSTANCES, gid
from servers import PATIENCE_S, TIED, Nodes, Proxies

USUAL_LOAD = tomllib.loads((Path(__file__).parents[1] / "workloads" / "crowd.toml").read_text())
WARMUP_S = 2
RAMP_S = 10


class WrongAnswer(Exception):
    pass


class Rig:
    def __init__(self, network, options, proxy_count, instances):
        self.network = network
        self.options = options
        self.proxy_count = proxy_count
        self.instances = instances
        self.histories = []
        # Set once a case has disturbed it, since the proxies go on shunning nodes that were slow.
        self.is_spent = False

    def __enter__(self):
        began = time.monotonic()
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        with contextlib.ExitStack() as stack:
            self.folder = Path(tempfile.mkdtemp(prefix="pawl-crowd-"))
            stack.callback(shutil.rmtree, self.folder)
            stack.push(self._keep_evidence)
            # Copies, so that a build made meanwhile changes nothing.
            pawl, proxy_pawl, self.bench = (
                shutil.copy(getattr(self.options, name), self.folder / name)
                for name in ("pawl", "proxy_pawl", "bench")
            )
            self.network.limit(None)
            self.nodes = stack.enter_context(Nodes(self.folder, pawl, self.instances))
            with self._bench({}, "--preload", "--duration", 0, "--timeout", 30) as preload:
                self.report_of(preload)
            proxies = Proxies(self.folder, proxy_pawl, self.nodes.dir, self.proxy_count)
            self.proxies = stack.enter_context(proxies)
            self.cleanup = stack.pop_all()
        print(f"The cluster and its crowd started in {time.monotonic() - began:.0f} s.")
        return self

    def __exit__(self, *error):
        self.cleanup.__exit__(*error)

    def suits(self, case):
        crowd = self.proxy_count, self.instances
        return not self.is_spent and (case.proxies, case.instances) == crowd

    def settle(self):
        """Waits until every node is ready, and the last queues have drained."""
        self.network.limit(None)
        deadline = time.monotonic() + PATIENCE_S
        while not all(self.nodes.page(node, "/readyz") for node in self.nodes.nodes):
            if time.monotonic() > deadline:
                raise TimeoutError(f"some node was still not ready after {PATIENCE_S} s")
            time.sleep(0.5)
        time.sleep(1)

    def check_processes(self):
        """The load goes round a dead proxy, so its figures would not show one."""
        for kind, servers in ("node", self.nodes), ("proxy", self.proxies):
            for number, process in servers.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"{kind} {number} has exited with {process.returncode}")

    @contextlib.contextmanager
    def load(self, changes, seconds, *flags):
        """Sends the usual load with these changes. The block begins as the warm-up ends."""
        way = ["--proxies", joined(self.proxies.addresses())]
        if self.instances:
            way = ["--instances", self.instances, "--ramp", RAMP_S]
        span = ["--threads", size.LOAD_THREADS, "--warmup", WARMUP_S, "--duration", seconds]
        with self._bench(changes, *way, *span, *flags) as load:
            said = load.stderr.readline()
            if not said.startswith("measuring"):
                raise RuntimeError(f"the load did not begin: {said}{load.stderr.read()}")
            yield load

    def report_of(self, load):
        """Waits for the load to end, and checks its answers."""
        report, complaint = load.communicate()
        if not report:
            raise RuntimeError(f"the load failed: {complaint}")
        report = json.loads(report)
        if report["corrupt_replies"]:
            raise WrongAnswer(f"No write explains {report['corrupt_replies']} of the replies.")
        # All together, since an uncertain write of one case may take effect in the next.
        command = [self.bench, "check", *self.histories]
        check = subprocess.run(command, capture_output=True, text=True)
        if check.stdout.startswith("NOT LINEARIZABLE"):
            raise WrongAnswer(check.stdout)
        if check.returncode != 0:
            raise RuntimeError(f"the answers could not be checked: {check.stderr}")
        return report | {"check": check.stdout.strip()}

    @contextlib.contextmanager
    def _bench(self, changes, *flags):
        workload = self.folder / "workload.toml"
        settings = size.load(USUAL_LOAD | changes).items()
        workload.write_text("".join(f"{name} = {_toml(value)}\n" for name, value in settings))
        self.histories.append(self.folder / f"{len(self.histories)}.history")
        tied, own = TIED, cores.LOAD
        if self.instances:
            tied, own = [*TIED, "--regid", gid(INSTANCES), "--clear-groups"], cores.PROXIES + own
        command = [
            *(*tied, self.bench, "bench", "--yes", "--dir", self.nodes.dir, "--workload", workload),
            *("--json", "--no-check", "--history", self.histories[-1], *flags),
        ]
        pipe = subprocess.PIPE
        with spawn(command, own, stdout=pipe, stderr=pipe, text=True) as load:
            try:
                yield load
            finally:
                load.kill()

    def _keep_evidence(self, kind, *_):
        if kind and issubclass(kind, Exception):
            evidence = self.options.out / f"failed-{self.folder.name}"
            evidence.mkdir(parents=True)
            for path in [*self.folder.glob("*.log"), *self.folder.glob("*.history")]:
                shutil.move(path, evidence)
            print(f"The logs and the histories are in {evidence}.")


def _toml(value):
    """Numbers, lists and tables are written as in JSON, but for one sign."""
    return json.dumps(value, separators=(", ", " = "))
