"""The hostile host: runs real nodes and proxies, and owns their processes, disks and links."""

import json
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException

import disks
from layouts import NOTARIES, Shard
from network import DROPPED, HELD, HIDDEN, LOOPBACK, OPEN, PARTIES, PROXIES, Network


class Host:
    """A node runs from a copy of its folder, as on its own machine, so the operator's later changes miss that copy."""

    def __init__(self, folder, options, layout, spare, random, logins):
        self.folder, self.options, self.layout, self.random = folder, options, layout, random
        self.root = folder.path / "machines"
        self.dir = self.root / "cluster"
        self.processes, self.commands, self.snapshots = {}, [], []
        self.faults, self.crashes = Counter(), []
        self.nodes, self.racks = list(range(len(layout.racks))), list(layout.racks)
        self.diskless = set(NOTARIES if layout.notaries_only else [])
        self.clones = {}  # For each node that was replaced, the place of its clone.
        self.leaving = set()  # These may exit by themselves.
        possible = range(len(self.nodes) + spare)
        self.addresses = [(LOOPBACK, options.base_port + HIDDEN + 3 * node) for node in possible]
        self.proxies = [(LOOPBACK, options.base_port + 2 * HIDDEN + index) for index in range(len(PROXIES))]
        self.network = Network(options.base_port, possible)
        self.root.mkdir()
        flags = layout.plan_flags(self.root, random) + ["--insecure-clients"] * (not logins)
        if not self.operate("plan", f"--base-port={options.base_port}", *flags):
            raise RuntimeError(f"pawl plan failed; see {folder.path}/operator.log")
        for node in self.nodes:
            self._install(node, node)
        shutil.copytree(self.dir / "observer", self.root / "observer")

    def close(self):
        self._end(list(self.processes))
        for command in self.commands:
            command.kill()
            command.wait()
        self.network.close()

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]

    # Processes

    def start(self, nodes, under=()):
        for node in nodes:
            self._start(node, [*under, self.options.pawl, "node", f"--dir={self.root}/node-{node}", "--workers=2"])

    def start_proxy(self, proxy, *flags):
        shutil.copytree(self.dir / "clients", self.root / proxy / "clients", dirs_exist_ok=True)
        host, port = self.proxies[PROXIES.index(proxy)]
        threads = 2 if proxy == PROXIES[0] else 1
        flags = [f"--dir={self.root / proxy}", f"--listen={host}:{port}", f"--threads={threads}", *flags]
        self._start(proxy, [self.options.pawl, "proxy", *flags])

    def kill(self, parties):
        self._count("kill", parties)
        self._end(parties)

    def refuses_to_start(self, node):
        self.start([node])
        process = self.processes.pop(node)
        refused = wait_until(process.poll, 5)
        process.kill()
        process.wait()
        return refused

    def terminate(self, node):
        """A clean stop, as by `systemctl`. Returns the exit code."""
        self._count("clean stop", [node])
        self.processes[node].terminate()
        return self.processes.pop(node).wait(10)

    def restart(self, nodes, disk=None):
        """All are dead before any starts. With no `disk`, each gets a bad one at random."""
        self.kill(nodes)
        self.spoil(nodes, disk)
        self.start(nodes)

    def await_exit(self):
        for node in self.nodes:
            self.processes.pop(node).wait(10)

    def pause(self, parties):
        self._count("pause", parties)
        for party in parties:
            self.processes[party].send_signal(signal.SIGSTOP)

    def wake(self):
        self.folder.note("wake")
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)

    # Links

    def cut(self, side, state=DROPPED, rest=None):
        """Parts `side` from `rest`, which by default is the other nodes. Proxies then still reach both."""
        rest = self.others(side) if rest is None else rest
        self._count("partition", [(side, rest, state)])
        self.network.set(side, rest, state)
        self.network.set(rest, side, state)

    def group(self, *groups):
        """From now on only parties that share a group reach each other."""
        self._count("partition", [groups])
        for party in PARTIES:
            near = {other for group in groups if party in group for other in group}
            self.network.set([party], set(PARTIES) - near, DROPPED)
        for group in groups:
            self.network.set(group, group, OPEN)

    def cut_one_way(self, senders, receivers):
        self._count("one-way cut", [(senders, receivers)])
        self.network.set(senders, receivers, HELD)

    def slow(self, senders, receivers, seconds):
        self._count("slow link", [(senders, receivers, seconds)])
        self.network.set(senders, receivers, seconds)

    def mend_links(self, senders=PARTIES, receivers=PARTIES):
        self.folder.note("mend links")
        self.network.set(senders, receivers, OPEN)

    # Disks

    def state(self, node):
        return self.root / f"node-{node}/state"

    def snapshot(self):
        """Copies every state folder, with the manifest in it, even from under a running node."""
        snapshot = self.root / f"snapshot-{len(self.snapshots)}"
        for node in self.nodes:
            disks.copy(self.state(node), snapshot / str(node))
        self.snapshots.append(snapshot)
        return snapshot

    def restore(self, nodes, snapshot):
        self._count("restored disk", [node for node in nodes if node not in self.diskless])
        for node in nodes:
            disks.replace(self.state(node), snapshot / str(node))

    def spoil(self, nodes, disk=None):
        for node in sorted(set(nodes) - self.diskless):
            kind = disk or self.random.choice(disks.BAD_DISKS)
            self._count(f"{kind} disk", [node])
            earlier = [snapshot / str(node) for snapshot in self.snapshots]
            foreign = [snapshot / str(other) for snapshot in self.snapshots for other in self.others([node])]
            disks.spoil(self.state(node), kind, earlier, foreign, self.random)

    # What can be seen from outside

    def ready(self, node):
        return self.readiness(node)[0] == 200

    def readiness(self, node, timeout=0.3):
        """The status of `/readyz`, and its reason."""
        host, port = self.addresses[node]
        with suppress(OSError, HTTPException), closing(HTTPConnection(host, port + 2, timeout=timeout)) as http:
            http.request("GET", "/readyz")
            response = http.getresponse()
            return response.status, response.read().decode().strip()
        return None, None

    def metric(self, node, name):
        """The value for each set of labels."""
        host, port = self.addresses[node]
        with suppress(OSError, HTTPException), closing(HTTPConnection(host, port + 2, timeout=3)) as http:
            http.request("GET", "/metrics")
            lines = re.findall(rf"^{name}(\{{.*\}})? (\S+)$", http.getresponse().read().decode(), re.MULTILINE)
            return {labels: float(value) for labels, value in lines}
        return {}

    def shards_served_by(self, node):
        """By that process's own word, since its peers cannot tell it from another copy."""
        host, port = self.addresses[node]
        with suppress(OSError, HTTPException), closing(HTTPConnection(host, port + 2, timeout=3)) as http:
            http.request("GET", "/overview.json")
            overview = json.load(http.getresponse())
            members = ((shard["shard"], it) for shard in overview["shards"] for it in shard["replicas"] + shard["notaries"])
            return {shard for shard, it in members if (it["node"], it["state"]) == (overview["node"], "serving")}
        return set()

    def shards(self):
        """Asks as the observer, since the operator's `status` would bring old manifests up to date."""
        status = json.loads(self.ask("status", "--json", dir=self.root / "observer").stdout)
        return [Shard(shard, status["nodes"], self.racks, self.layout) for shard in status["shards"]]

    def can_stop(self, node):
        answer = self.ask("status", f"--can-stop={node}")
        self.folder.note(f"can-stop {node}: {answer.stdout + answer.stderr!r}")
        return not answer.returncode

    def ask(self, *words, dir=None):
        command = [self.options.pawl, *words, f"--dir={dir or self.dir}"]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)

    # The operator

    def begin_operating(self, *words, party="operator"):
        self.commands.append(self._spawn(party, [self.options.pawl, *words, f"--dir={self.dir}"], "operator"))
        return self.commands[-1]

    def ledgers(self) -> list[dict]:
        """One for each shard. The operator saves them before it sends an order."""
        return json.loads((self.dir / "operator/ledgers.json").read_text())["shards"]

    def operate(self, *words):
        return self.exit_code(*words) == 0

    def exit_code(self, *words):
        return self.begin_operating(*words).wait(60)

    def add(self, like):
        """Adds and starts a node in the rack of node `like`, and of the same kind."""
        node, flags = len(self.racks), ["--notary"] * (like in self.diskless)
        if not self.operate("add", f"--rack={self.racks[like]}", *flags):
            raise RuntimeError(f"pawl add failed; see {self.folder.path}/operator.log")
        self.faults["node added"] += 1
        self.nodes.append(node)
        self.racks.append(self.racks[like])
        if flags:
            self.diskless.add(node)
        self._install(node, node)
        self.start([node])
        return node

    def clone(self, node, place):
        """Starts a second copy of `node`, on the ports of the spare node `place`."""
        self._count("clone", [node])
        self._install(node, place)
        self.start([place])

    def replace(self, nodes):
        """Clones `nodes` with their disks, as an orchestrator might. Whoever is cut from one then reaches its clone."""
        self._count("clone", nodes)
        for place, node in enumerate(nodes, len(self.racks)):
            self.clones[node] = self.network.places[node] = place
            self._install(node, place)
            disks.copy(self.state(node), self.state(place))
        self.start(self.clones.values())
        return list(self.clones.values())

    def keep_clones(self):
        """Turns the old copies off for good. From now on their clones are known by the numbers of their places."""
        self.kill(list(self.clones))
        self.nodes = [self.clones.get(node, node) for node in self.nodes]

    def drop_clones(self):
        self.kill(list(self.clones.values()))
        for node, place in self.clones.items():
            self.network.places[node] = node
            shutil.rmtree(self.root / f"node-{place}")
        self.clones = {}

    def retirement(self, nodes):
        self.leaving |= set(nodes)
        return ["retire", "--yes", *(f"--node={node}" for node in nodes)]

    def retired(self, nodes):
        self.faults["node retired"] += len(nodes)
        self.nodes = self.others(nodes)

    def _install(self, node, place):
        shutil.copytree(self.dir / f"node-{node}", self.root / f"node-{place}")
        path, shift = self.root / f"node-{place}/addresses.toml", HIDDEN + 3 * (place - node)
        listen, separator, known = path.read_text().partition("[[nodes]]")
        path.write_text(re.sub(r':(\d+)"', lambda port: f':{int(port[1]) + shift}"', listen) + separator + known)

    def _start(self, party, command):
        self.processes[party] = self._spawn(party, command, party if party in PROXIES else f"node-{party}")

    def _spawn(self, party, command, log):
        self.folder.note(f"start {party}" + (f": {' '.join(command[1:-1])}" if log == "operator" else ""))
        with open(self.folder.path / f"{log}.log", "a") as file:
            return subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                preexec_fn=lambda: self.network.enrol(party),
            )

    def _end(self, parties):
        ending = {party: self.processes.pop(party) for party in parties if party in self.processes}
        for party, process in ending.items():
            if process.poll() is not None and not (party in self.leaving and process.returncode in (0, 1)):
                self.crashes.append(f"{party} exited by itself, with {process.returncode}")
            process.kill()
        for process in ending.values():
            process.wait()

    def _count(self, fault, victims):
        self.faults[fault] += len(victims)
        self.folder.note(f"{fault} {victims}")


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def repeat_for(seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        yield
