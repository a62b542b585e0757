"""The host's own server, which stands between a client and a node and hears what passes."""

import select
import socket
import ssl
import threading
import time
from contextlib import suppress

from launcher import run

TLS_HANDSHAKE = b"\x16"


class PublicAuthority:
    """Stands for any authority that systems trust. It certifies the host, which owns the name."""

    def __init__(self, folder):
        self.store = folder / "store"
        self.root, root_key = self.store / "root.pem", folder / "root.key"
        self.certificate, self.key = folder / "host.pem", folder / "host.key"
        self.store.mkdir()
        request = "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256".split()
        run(
            *request,
            *["-subj", "/CN=Public authority", "-out", self.root, "-keyout", root_key],
            *["-addext", "keyUsage=keyCertSign"],
        )
        run(
            *request,
            *["-subj", "/CN=Host", "-out", self.certificate, "-keyout", self.key],
            *["-CA", self.root, "-CAkey", root_key],
            *["-addext", "basicConstraints=CA:FALSE"],
            *["-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost"],
        )
        run("openssl", "rehash", self.store)

    def environment(self):
        """Puts the authority in the system's store, for OpenSSL, rustls and Node.js."""
        return dict(SSL_CERT_FILE=self.root, SSL_CERT_DIR=self.store, NODE_EXTRA_CA_CERTS=self.root)


class Impostor:
    """Takes clients with or without TLS and relays them to a node, so that they notice nothing.

    `heard` and `failed_handshakes` are complete once the `with` block has ended.
    """

    def __init__(self, authority, cluster):
        self.heard = bytearray()
        self.failed_handshakes = 0
        # Set when a client has either failed its handshake or been heard.
        self.visited = threading.Event()
        self.node = ("127.0.0.1", cluster.ports[0])
        self.to_node = ssl.create_default_context(cafile=cluster.ca)
        self.to_client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.to_client.load_cert_chain(authority.certificate, authority.key)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        self.stopping = threading.Event()
        self.acceptor = threading.Thread(target=self.accept_clients)

    def __enter__(self):
        self.acceptor.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.acceptor.join()
        self.listener.close()

    def wait_for_client(self):
        """Waits for a first visit, then leaves the client time to try again in some other way."""
        self.visited.wait(20)
        time.sleep(0.5)

    def accept_clients(self):
        threads = []
        while self.next_readable(self.listener):
            threads.append(threading.Thread(target=self.serve, args=[self.listener.accept()[0]]))
            threads[-1].start()
        for thread in threads:
            thread.join()

    def serve(self, client):
        with client, suppress(OSError):
            if not self.next_readable(client):
                return
            if client.recv(1, socket.MSG_PEEK) != TLS_HANDSHAKE:
                return self.relay(client)
            try:
                session = self.to_client.wrap_socket(client, server_side=True)
            except OSError:
                self.failed_handshakes += 1
                return self.visited.set()
            with session:
                self.relay(session)

    def relay(self, client):
        link = socket.create_connection(self.node)
        with self.to_node.wrap_socket(link, server_hostname=self.node[0]) as node:
            while (source := self.next_readable(client, node)) and (data := source.recv(65536)):
                if source is client:
                    self.heard += data
                    self.visited.set()
                (node if source is client else client).sendall(data)

    def next_readable(self, *sockets):
        """A socket with something to read, or None once we are stopping and none has."""
        while True:
            is_last_look = self.stopping.is_set()
            if ready := select.select(sockets, [], [], 0.05)[0]:
                return ready[0]
            if is_last_look:
                return None
