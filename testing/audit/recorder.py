"""The load: several processes of recording clients. It needs only the addresses of the nodes and proxies.

A few hot registers make races. Many cold ones keep a lost write from being overwritten before it is read.
"""

import itertools
import multiprocessing
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from client import Client, CommandLine, Request
from history import SECOND, now, shard_of
from rivals import Rival, cold_reads

# "kept" and "versioned" registers are never deleted, so no uncertain delete can excuse a nil.
FAMILIES = ["plain", "kept", "versioned", "retired"]


class Recorder:
    def __init__(self, folder, processes, proxies):
        self.folder, self.target, self.proxies = folder, folder.target(), proxies
        self.stopping = multiprocessing.Event()
        self.processes = [
            multiprocessing.Process(target=self._run, args=(index, processes), daemon=True)
            for index in range(processes)
        ]

    def start(self):
        self._fill()
        for process in self.processes:
            process.start()

    def stop(self):
        self.stopping.set()
        for process in self.processes:
            process.join()
        if any(process.exitcode for process in self.processes):
            raise RuntimeError("a recording process failed, so the history has holes")

    def sweep(self, nodes):
        """Reads every cold register, in turn through each of `nodes`. Returns how many went unanswered."""
        reads = [*(Request("PAWL.GET", [key]) for key in cold_keys(self.target)), *cold_reads(self.target)]
        missed = 0
        for node in nodes:
            client = Client(self.folder, "sweep", node)
            for batch in batches(reads):
                ops = client.send(*batch)
                missed += len(batch) - sum(op.answered for op in ops)
            client.close()
        return missed

    def answers(self, nodes):
        """Whether each of `nodes` answers a read on several connections at once, which a proxy deals to all its threads."""
        with ExitStack() as stack:
            for node in nodes * 4:
                client = stack.enter_context(closing(Client(self.folder, "sweep", node)))
                if not any(op.answered for op in client.send(Request("GET", [f"{self.target['prefix']}:unused"]))):
                    return False
        return True

    def _fill(self):
        client = Client(self.folder, "fill", 0)
        workload = Workload(client)
        for batch in batches(list(cold_keys(self.target))):
            if not client.send(*map(workload.write, batch)):
                raise RuntimeError(f"cannot connect or log in to {self.target['addresses'][0]}")
        client.close()

    def _run(self, index, processes):
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        nodes = range(len(self.target["addresses"]))
        # Readers have connections of their own, so that reads go on while writes wait for a quorum.
        roles = [(role, node) for role in ("mixed", "mixed", "reader", "probe") for node in nodes]
        roles += [(role, proxy) for role in ["mixed"] * 4 + ["reader"] * 2 + ["probe"] for proxy in self.proxies]
        roles += [("mixed", None), ("reader", None)] * 2
        if self.target["pawl"]:
            roles += [("command", "command"), ("rival", "command")]
        roles += [("rival", way) for way in [*nodes, *self.proxies * 2, None]]
        mine = list(enumerate(roles))[index::processes]
        with ThreadPoolExecutor(len(mine)) as pool:
            for thread in [pool.submit(self._play, number, *role) for number, role in mine]:
                thread.result()

    def _play(self, number, role, node):
        kind = CommandLine if node == "command" else Client
        client = kind(self.folder, f"{role}{number}", node, protocol=random.choice([2, 3]) if role in ("mixed", "rival") else 2)
        step = Rival(client).race if role == "rival" else getattr(Workload(client), role)
        while not self.stopping.is_set():
            step()
        client.close()


class Workload:
    """What one client sends. `mixed`, `reader`, `command` and `probe` are its roles."""

    def __init__(self, client):
        self.client, self.target = client, client.target
        self.names = (f"p{client.name}.{count}" for count in itertools.count())
        self.versions_seen = {}
        self.probe_keys = None

    def mixed(self):
        draw = random.random()
        if draw < 0.45:
            self._send(self.write(self._key()))
        elif draw < 0.5 and self.versions_seen:
            self._send(self._late_write())
        elif draw < 0.55 and self.client.node is not None:
            self._send(*self._pipeline())
        elif draw < 0.56 and self.client.node is not None:
            self._send(self._listing())
        else:
            self.reader()

    def reader(self):
        key = self._key()
        if random.random() < 0.05:  # Only a scenario writes this one, so its versions are not kept for re-sending.
            self.client.send(Request("PAWL.GET", [watched_key(self.target)]))
        elif random.random() < 0.1:
            tag = key[: key.index("}") + 1]
            keys = [f"{tag}:{family}" for family in FAMILIES[:3]]
            if self.client.node is not None:
                keys += [other for other in {self._key(), self._key()} if family_of(other) != "retired"]
            self._send(Request("MGET", random.sample(keys, len(keys))))
        else:
            self._send(self._read(key))

    def command(self):
        key = self._key()
        self._send(random.choice([self.write(key), Request("PAWL.GET", [key])]))
        time.sleep(0.05)

    def probe(self):
        """Writes and reads each shard in turn at a steady pace, which is how the return of service is timed."""
        self.probe_keys = self.probe_keys or itertools.cycle(self._find_probe_keys())
        keys = itertools.islice(self.probe_keys, min(8, self.target["shards"]))
        self._send(*(request for key in keys for request in (self.write(key), Request("GET", [key]))))
        time.sleep(0.1)

    def write(self, key):
        family = family_of(key)
        if family == "plain" and random.random() < 0.25:
            return Request(random.choice(["DEL", "UNLINK"]), [key])
        if family in ("plain", "kept") or (family == "versioned" and random.random() < 0.2):
            return Request("SET", [key], 0, next(self.names))
        lag = random.choice([0, 0, 0, 20_000])
        return versioned_write(key, max(1, (now() - self.target["began"]) // 1000 - lag))

    def _read(self, key):
        commands = {"retired": ["PAWL.GET"], "versioned": ["GET", "PAWL.GET"]}.get(family_of(key))
        return Request(random.choice(commands or ["GET"] * 3 + ["EXISTS"] * ("cold" in key)), [key])

    def _late_write(self):
        """Re-sends a version that was seen in force, or offers it again with another value."""
        key, version = self.versions_seen.popitem()
        return random.choice([versioned_write(key, version), Request("PAWL.SET", [key], version, f"v{version}-rival")])

    def _listing(self):
        """Lists, by their prefix, registers that are being written for the first time or lately were."""
        group = now() // (SECOND // 10) - random.choice([0, 1, 2, 30])
        return Request("PAWL.SCAN", [f"{self.target['prefix']}:{{new{group}}}:{family}" for family in FAMILIES])

    def _pipeline(self):
        """Several commands on a register of this client's own, whose order is thus known, among shared ones."""
        own = f"{self.target['prefix']}:{{{self.client.name}}}:{random.choice(FAMILIES)}"
        keys = [own] * 6 + list({self._key(), self._key()})
        return [random.choice([self.write, self._read])(key) for key in random.sample(keys, len(keys))]

    def _key(self):
        draw = random.random()
        if draw < 0.4:
            group = f"hot{random.randrange(2)}"
        elif draw < 0.5:  # New registers all the time, for the race between plain writes and the first version.
            group = f"new{now() // (SECOND // 10)}"
        else:
            group = f"cold{random.randrange(self.target['registers'] // len(FAMILIES))}"
        return f"{self.target['prefix']}:{{{group}}}:{random.choice(FAMILIES)}"

    def _find_probe_keys(self):
        shards, node = self.target["shards"], self.client.node
        keys = (f"{self.target['prefix']}:{{probe{node}.{count}}}:kept" for count in itertools.count())
        return [next(key for key in keys if shard_of(key, shards) == shard) for shard in random.sample(range(shards), shards)]

    def _send(self, *requests):
        for op in self.client.send(*requests):
            if op.outcome == "ok" and (version := op.version or op.seen_version):
                self.versions_seen.pop(op.key, None)
                self.versions_seen[op.key] = version


def describe_target(addresses, proxies, shards, credentials, options):
    """The prefix keeps each recording to registers of its own, which therefore start empty."""
    return {
        "addresses": addresses,
        "proxies": proxies,
        "shards": shards,
        "credentials": credentials and str(credentials),
        "pawl": options.pawl and str(options.pawl),
        "registers": options.registers,
        "prefix": f"audit{random.SystemRandom().getrandbits(32):08x}",
        "began": now(),
    }


def versioned_write(key, version):
    """A version always has the same value, as the documents ask."""
    if family_of(key) == "retired" and version % 3 == 0:
        return Request("PAWL.DEL", [key], version)
    return Request("PAWL.SET", [key], version, f"v{version}")


def watched_key(target):
    return f"{target['prefix']}:{{watched}}:versioned"


def cold_keys(target):
    for group, family in itertools.product(range(target["registers"] // len(FAMILIES)), FAMILIES):
        yield f"{target['prefix']}:{{cold{group}}}:{family}"


def family_of(key):
    return key.rpartition(":")[2]


def batches(items):
    return (items[start : start + 200] for start in range(0, len(items), 200))
