"""The hostile host: runs real nodes, and owns their processes, disks and links."""

import json
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException

from network import DROPPED, HELD, OPEN, Network

NODES = [0, 1, 2, 3, 4]
OUTSIDER = 5  # A sixth node, with no replica, for the scenarios that ask for one.
OPERATOR = 6
PARTIES = [*NODES, OUTSIDER, OPERATOR]
SHARDS = 8
BAD_DISKS = ["old", "empty", "damaged", "torn", "mixed", "foreign"]


class Host:
    def __init__(self, folder, options, write_quorum, random, outsider):
        self.folder, self.options, self.random = folder, options, random
        self.dir = folder.path / "cluster"
        self.processes, self.snapshots = {}, []
        self.faults, self.crashes = Counter(), []
        self.nodes = [*NODES, OUTSIDER] if outsider else NODES
        plan = [f"--shards={SHARDS}", f"--base-port={options.base_port}", f"--write-quorum={write_quorum}"]
        if outsider:
            placement = folder.path / "placement.json"
            placement.write_text(json.dumps([random.sample(NODES, len(NODES)) for _ in range(SHARDS)]))
            plan.append(f"--placement={placement}")
        if not self.operate("plan", f"--nodes={len(self.nodes)}", *plan):
            raise RuntimeError(f"pawl plan failed; see {folder.path}/operator.log")
        self.addresses = [("127.0.0.1", options.base_port + 3 * node) for node in self.nodes]
        self.network = Network([port + 1 for _, port in self.addresses], len(PARTIES), options.base_port + 20)
        for party in [*self.nodes, OPERATOR]:
            self._route_through_proxies(party)

    def close(self):
        self._end(list(self.processes))
        self.network.close()

    def start(self, nodes, under=()):
        for node in nodes:
            self.folder.note(f"start {node}")
            with open(self.folder.path / f"node-{node}.log", "a") as log:
                command = [*under, self.options.pawl, "node", f"--dir={self.dir}/node-{node}", "--workers=2"]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, nodes):
        self._count("kill", nodes)
        self._end(nodes)

    def restart(self, nodes, disk=None):
        """All are dead before any starts. With no `disk`, each gets a bad one at random."""
        self.kill(nodes)
        self.spoil(nodes, disk)
        self.start(nodes)

    def await_exit(self):
        for node in NODES:
            self.processes[node].wait(10)
        self.processes.clear()

    def pause(self, nodes):
        self._count("pause", nodes)
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)

    def cut(self, side, state=DROPPED):
        self._count("partition", [side])
        self.network.set(side, others(side), state)
        self.network.set(others(side), side, state)

    def cut_one_way(self, senders, receivers):
        self._count("one-way cut", [(senders, receivers)])
        self.network.set(senders, receivers, HELD)

    def slow(self, senders, receivers, seconds):
        self._count("slow link", [(senders, receivers, seconds)])
        self.network.set(senders, receivers, seconds)

    def mend_links(self):
        self.folder.note("mend links")
        self.network.set(PARTIES, PARTIES, OPEN)

    def wake(self):
        self.folder.note("wake")
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)

    def snapshot(self):
        """Copies every state folder, even from under a running node."""
        snapshot = self.dir / f"snapshot-{len(self.snapshots)}"
        for node in NODES:
            with suppress(shutil.Error):  # Compaction may take a file away meanwhile.
                shutil.copytree(self.state(node), snapshot / str(node))
        self.snapshots.append(snapshot)
        return snapshot

    def restore(self, nodes, snapshot):
        self._count("restored disk", nodes)
        for node in nodes:
            self._replace(node, snapshot / str(node))

    def spoil(self, nodes, disk=None):
        for node in nodes:
            kind = disk or self.random.choice(BAD_DISKS)
            self._count(f"{kind} disk", [node])
            self._spoil(node, kind)

    def state(self, node):
        return self.dir / f"node-{node}/state"

    def bytes_written(self, node):
        """Not the files' sizes, since they end in unused zeros."""
        return sum(len(path.read_bytes().rstrip(b"\0")) for path in self.state(node).glob("*.seg"))

    def ready(self, node):
        host, port = self.addresses[node]
        with suppress(OSError, HTTPException), closing(HTTPConnection(host, port + 2, timeout=0.3)) as http:
            http.request("GET", "/readyz")
            return http.getresponse().status == 200
        return False

    def status(self):
        result = subprocess.run([self.options.pawl, "status", f"--dir={self.dir}", "--json"], capture_output=True)
        return json.loads(result.stdout)["shards"]

    def begin_operating(self, command, *flags):
        self.folder.note(f"pawl {command} {' '.join(flags)}")
        with open(self.folder.path / "operator.log", "a") as log:
            words = [self.options.pawl, command, f"--dir={self.dir}", *flags]
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def operate(self, command, *flags):
        process = self.begin_operating(command, *flags)
        try:
            return process.wait(60) == 0
        finally:
            process.kill()

    def _spoil(self, node, kind):
        def earlier(owner):
            return self.random.choice(self.snapshots) / str(owner)

        match kind:
            case "old":
                self._replace(node, earlier(node))
            case "foreign":
                self._replace(node, earlier(self.random.choice(others([node]))))
            case "empty":
                shutil.rmtree(self.state(node), ignore_errors=True)
            case "mixed":
                for source in (earlier(node), earlier(node), earlier(self.random.choice(NODES))):
                    shutil.copytree(source, self.state(node), dirs_exist_ok=True)
                for path in sorted(self.state(node).iterdir()):
                    if self.random.random() < 0.3:
                        path.unlink()
            case "damaged" | "torn":
                for path in sorted(self.state(node).glob("*")):
                    data = bytearray(path.read_bytes())
                    # Files end in unused zeros, where damage would test little.
                    at = self.random.randrange(len(data.rstrip(b"\0")) + 1)
                    data[at : at + 16 if kind == "damaged" else None] = self.random.randbytes(16)
                    path.write_bytes(data)

    def _replace(self, node, source):
        shutil.rmtree(self.state(node), ignore_errors=True)
        shutil.copytree(source, self.state(node))

    def _end(self, nodes):
        ending = {node: self.processes.pop(node) for node in nodes if node in self.processes}
        for node, process in ending.items():
            if process.poll() is not None:
                self.crashes.append(f"node {node} exited by itself, with {process.returncode}")
            process.kill()
        for process in ending.values():
            process.wait()

    def _count(self, fault, victims):
        self.faults[fault] += len(victims)
        self.folder.note(f"{fault} {victims}")

    def _route_through_proxies(self, party):
        path = self.dir / ("addresses.toml" if party == OPERATOR else f"node-{party}/addresses.toml")
        listen, separator, peers = path.read_text().partition("[[nodes]]")
        for node, port in enumerate(self.network.peer_ports):
            if f':{port}"' not in peers:
                raise RuntimeError(f"{path} does not name port {port}, so its links cannot be cut")
            peers = peers.replace(f':{port}"', f':{self.network.port(party, node)}"')
        path.write_text(listen + separator + peers)


def others(nodes):
    return [node for node in NODES if node not in nodes]


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True
