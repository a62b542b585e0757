"""A proxy on every link between nodes, and from the operator to each, that can hold, slow or drop its bytes."""

import multiprocessing
import socket
import threading
import time
from contextlib import suppress

OPEN, HELD, DROPPED = 0.0, -1.0, -2.0  # A positive state is a delay, in seconds.


class Network:
    """The parties are the nodes and then the operator. Each direction of each link has its own state."""

    def __init__(self, peer_ports, parties, first_port):
        self.peer_ports, self.parties, self.first_port = peer_ports, parties, first_port
        self.states = multiprocessing.RawArray("d", self.parties**2)
        self.processes = [
            multiprocessing.Process(target=self._serve, args=(party,), daemon=True) for party in range(self.parties)
        ]
        for process in self.processes:
            process.start()

    def port(self, dialler, node):
        return self.first_port + dialler * self.parties + node

    def set(self, senders, receivers, state):
        for sender in senders:
            for receiver in receivers:
                self.states[sender * self.parties + receiver] = state

    def close(self):
        for process in self.processes:
            process.kill()
            process.join()

    def _serve(self, dialler):
        for node in range(len(self.peer_ports)):
            spawn(self._accept, dialler, node)
        threading.Event().wait()

    def _accept(self, dialler, node):
        listener = socket.create_server(("127.0.0.1", self.port(dialler, node)))
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.peer_ports[node]))
            except OSError:
                near.close()
                continue
            spawn(self._carry, near, far, dialler * self.parties + node)
            spawn(self._carry, far, near, node * self.parties + dialler)

    def _carry(self, source, sink, link):
        """Held bytes arrive late, even after their sender has died, as a hostile network may arrange."""
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 18)
                if (delay := self.states[link]) > 0:
                    time.sleep(delay)
                while (state := self.states[link]) == HELD:
                    time.sleep(0.01)
                if not data or state == DROPPED:
                    break
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
