"""Carries one node's links to its peers through relays, so that they can be cut without root."""

import re
import socket
import threading
from contextlib import suppress


class Links:
    """Make it before the nodes start. A cut swallows bytes and says nothing, as a dead route does."""

    def __init__(self, cluster, node):
        self.is_cut = False
        self.sockets = []
        own_port = cluster.ports[node] + 1
        for dialler in range(len(cluster.ports)):

            def reroute(match):
                port = int(match[1])
                is_on_link = (dialler == node) != (port == own_port)
                return f'peer = "127.0.0.1:{self.relay(port) if is_on_link else port}"'

            path = cluster.dir / f"node-{dialler}" / "addresses.toml"
            listen, mark, nodes = path.read_text().partition("[[nodes]]")
            path.write_text(listen + mark + re.sub(r'peer = ".*:(\d+)"', reroute, nodes))

    def cut(self):
        self.is_cut = True

    def relay(self, port):
        listener = socket.create_server(("127.0.0.1", 0))
        self.sockets.append(listener)
        in_background(self.accept, listener, port)
        return listener.getsockname()[1]

    def accept(self, listener, port):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            in_background(self.carry, near, far)
            in_background(self.carry, far, near)

    def carry(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while (data := source.recv(1 << 16)) and not self.is_cut:
            sink.sendall(data)
        if not self.is_cut:
            sink.shutdown(socket.SHUT_RDWR)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for each in self.sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()


def in_background(work, *arguments):
    def until_a_socket_closes():
        with suppress(OSError):
            work(*arguments)

    threading.Thread(target=until_a_socket_closes, daemon=True).start()
