"""The nodes are out of reach when a program writes. Once it has been told of a failure, its library must send nothing."""

import re
import socket
import threading
import time
from contextlib import suppress

import pytest

from cluster import Cluster
from driver import TLS_LIBRARIES, Driver, Refused
from links import in_background


class Gate:
    """Stands in front of every node's client port, and in every slot map. Make it before the nodes start."""

    def __init__(self, cluster):
        self.outage, self.is_open = None, threading.Event()
        self.is_open.set()
        self.connections = []
        self.listeners = {port: socket.create_server(("127.0.0.1", 0)) for port in cluster.ports}
        self.ports = [it.getsockname()[1] for it in self.listeners.values()]
        for path in cluster.dir.glob("node-*/addresses.toml"):
            listen, mark, nodes = path.read_text().partition("[[nodes]]")
            nodes = re.sub(r'client = ".*:(\d+)"', lambda it: f'client = "127.0.0.1:{self.ports[cluster.ports.index(int(it[1]))]}"', nodes)
            path.write_text(listen + mark + nodes)
        for port, listener in self.listeners.items():
            in_background(self.accept, listener, port)

    def accept(self, listener, port):
        while True:
            in_background(self.relay, listener.accept()[0], port)

    def relay(self, near, port):
        with near:
            if self.outage == "refused":
                return
            self.is_open.wait()
            with socket.create_connection(("127.0.0.1", port)) as far:
                self.connections += [near, far]
                in_background(self.carry, far, near)
                self.carry(near, far)

    def carry(self, source, sink):
        while (data := source.recv(1 << 16)) and not self.outage:
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    def shut(self, outage):
        """It ends every connection. New ones are refused, or get no answer until it opens."""
        self.outage = outage
        self.is_open.clear()
        while self.connections:
            with suppress(OSError):
                self.connections.pop().shutdown(socket.SHUT_RDWR)

    def open(self):
        self.outage = None
        self.is_open.set()


@pytest.fixture(scope="module")
def gated(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("gated"), secure=True)
    gate = Gate(cluster)
    with cluster:
        yield cluster, gate


def insist(send, *command):
    deadline = time.monotonic() + 30
    while True:
        try:
            return send(*command)
        except Refused:
            assert time.monotonic() < deadline
            time.sleep(0.05)


@pytest.mark.parametrize("outage", ["refused", "unanswered"])
@pytest.mark.parametrize("mode", ["plain", "cluster"])
@pytest.mark.parametrize("library", TLS_LIBRARIES)
def test_with_the_documented_settings_a_client_sends_nothing_late(gated, library, mode, outage, key):
    cluster, gate = gated
    with Driver(library, cluster, mode, ports=gate.ports) as send, Driver("redis-rs", cluster, "plain") as rival:
        insist(send, "SET", key, "key-6")
        try:
            gate.shut(outage)
            # A library that has seen its connection end queues a write, where it would have sent it.
            time.sleep(0.3)
            with pytest.raises(Refused):
                send("SET", key, "key-7")
            insist(rival, "SET", key, "key-8")
        finally:
            gate.open()
        insist(send, "GET", key)
        # A client that its driver has abandoned would have connected again by then too.
        time.sleep(0.5)
        assert insist(rival, "GET", key) == "key-8"
