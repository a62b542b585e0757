"""Starts and kills server processes on loopback, for the tests and the benchmarks."""

import json
import subprocess


class Servers:
    """A subclass gives `command(node)`, and `form()`, which starts the nodes and joins them.

    Node I has three ports, from `base_port + 3 * I` on.
    """

    def __init__(self, folder, base_port, count):
        self.folder = folder
        self.base_port = base_port
        self.nodes = range(count)
        self.processes = {}

    def __enter__(self):
        try:
            self.form()
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)

    def start(self, *nodes):
        for node in nodes:
            self.launch(node, self.command(node), self.cores(node))

    def launch(self, name, command, cores):
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = spawn(command, cores, stdout=log, stderr=log)

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def cores(self, node):
        """Those that the node is confined to, or None."""

    def pids(self):
        return [self.processes[node].pid for node in self.nodes]

    def port(self, node, offset=0):
        return self.base_port + 3 * node + offset

    def addresses(self):
        return [f"127.0.0.1:{self.port(node)}" for node in self.nodes]


class PawlNodes(Servers):
    """Driven with the documented commands. Set `binary`, and call `plan` before `form`."""

    binary = None
    node_flags = ()

    @property
    def dir(self):
        return self.folder / "plan"

    def plan(self, *flags):
        self.pawl("plan", "--nodes", len(self.nodes), "--base-port", self.base_port, *flags)

    def form(self):
        self.start(*self.nodes)
        self.pawl("init")

    def command(self, node):
        return [self.binary, "node", "--dir", self.dir / f"node-{node}", *self.node_flags]

    def pawl(self, command, *arguments, **options):
        return run(self.binary, command, "--dir", self.dir, *arguments, **options)

    def http(self, node):
        return f"127.0.0.1:{self.port(node, 2)}"

    def state(self, node):
        return self.dir / f"node-{node}" / "state"

    def is_whole(self):
        status = output_of(self.binary, "status", "--dir", self.dir, "--json")
        return status is not None and all(
            replica["state"] == "serving"
            for shard in json.loads(status)["shards"]
            for replica in shard["replicas"]
        )


def spawn(command, cores, **streams):
    confined = ["taskset", "-c", joined(cores)] if cores else []
    return subprocess.Popen([*confined, *map(str, command)], **streams)


def run(*command, input=None, fails=False, timeout=90):
    """Returns what the command printed: on stdout, or on stderr if it is meant to fail."""
    command = [str(word) for word in command]
    result = subprocess.run(command, input=input, capture_output=True, text=True, timeout=timeout)
    assert (result.returncode != 0) == fails, result.stdout + result.stderr
    return result.stderr if fails else result.stdout


def output_of(*command):
    """What the command printed, or None if it failed."""
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else None


def joined(items):
    return ",".join(map(str, items))
