"""A relay in front of each node's peer and client ports, which can hold, slow or drop the bytes of any link.

Nodes and proxies learn addresses from each other, so they cannot each be given relays of their own.
Instead a relay asks the kernel which process has called it.
"""

import itertools
import multiprocessing
import os
import select
import socket
import struct
import threading
import time
from contextlib import suppress

# A positive state is a delay, in seconds. Traps let the first large value through, since a write's first copy only asks
# for the epoch. That arms them all, and each then holds its link from the next one.
OPEN, HELD, DROPPED, TRAP, ARMED = 0.0, -1.0, -2.0, -3.0, -4.0
LARGE = 4096
HIDDEN = 50  # A node really listens this far above the ports that it is known by.
PORTS = 110  # That many again, and then the proxies' ports.
LOOPBACK = "127.0.0.1"

MOST_NODES = 16
PROXIES = ["proxy0", "proxy1", "proxy2", "proxy3"]
COMMANDS = ["operator", "other operator"]  # Two, so that one command's orders can be held while another runs.
PARTIES = [*range(MOST_NODES), *PROXIES, *COMMANDS, "anyone else"]


class Network:
    """Each direction of each link has its own state."""

    def __init__(self, base_port, nodes):
        self.base_port = base_port
        self.states = multiprocessing.RawArray("d", len(PARTIES) ** 2)
        self.pids = multiprocessing.RawArray("i", len(PARTIES))
        self.places = multiprocessing.RawArray("i", range(MOST_NODES))  # Where a node's clone takes calls for it.
        self.matched = set()
        self.processes = [multiprocessing.Process(target=self._serve, args=(node,), daemon=True) for node in nodes]
        for process in self.processes:
            process.start()

    def enrol(self, party):
        """A new process calls this before it becomes `party`, so its very first connection is recognised."""
        for index, other in enumerate(PARTIES):
            if other == party or self.pids[index] == os.getpid():  # Process ids are used again.
                self.pids[index] = os.getpid() if other == party else 0

    def set(self, senders, receivers, state):
        for sender in senders:
            for receiver in receivers:
                self.states[link(sender, receiver)] = state

    def close(self):
        for process in self.processes:
            process.kill()
            process.join()

    def _serve(self, node):
        for port in (self.base_port + 3 * node, self.base_port + 3 * node + 1):
            spawn(self._accept, node, port)
        threading.Event().wait()

    def _accept(self, node, port):
        """A search for a caller is slow, and a restart brings dozens of calls at once, so those that wait share one."""
        listener = socket.create_server((LOOPBACK, port))
        while True:
            calls = []
            while not calls or select.select([listener], [], [], 0)[0]:
                near, (_, from_port) = listener.accept()
                calls.append((near, socket_inode(from_port, port)))
            owners = self._owners({inode for _, inode in calls if inode})
            for near, inode in calls:
                # If it has hung up, its bytes are still due. They take the worst link, so that they pass no cut.
                caller = owners[inode] if inode else min(PARTIES, key=lambda party: self.states[link(party, node)])
                spawn(self._put_through, near, caller, node, port)

    def _put_through(self, near, caller, node, port):
        # A clone that has replaced the node takes the call if the node is off, or is cut from the caller.
        for place in [node] * (self.states[link(caller, node)] != DROPPED) + [self.places[node]]:
            with suppress(OSError):
                far = socket.create_connection((LOOPBACK, port + HIDDEN + 3 * (place - node)))
                spawn(self._carry, far, near, link(place, caller))
                return self._carry(near, far, link(caller, place))
        near.close()

    def _owners(self, inodes):
        """A caller that is cut off keeps dialling on the same few files, so those that matched before are tried first."""
        owners, sought = dict.fromkeys(inodes, PARTIES[-1]), {f"socket:[{inode}]": inode for inode in inodes}
        for index, file in itertools.chain(list(self.matched), self._files()):
            if not sought:
                break
            with suppress(OSError):
                if inode := sought.pop(os.readlink(f"/proc/{self.pids[index]}/fd/{file}"), None):
                    self.matched.add((index, file))
                    owners[inode] = PARTIES[index]
        return owners

    def _files(self):
        for index, pid in enumerate(self.pids):
            with suppress(OSError):
                yield from ((index, file) for file in os.listdir(f"/proc/{pid}/fd"))

    def _carry(self, source, sink, link):
        """Held bytes arrive late, even after their sender has died, as a hostile network may arrange."""
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 18)
                if self.states[link] == ARMED and len(data) >= LARGE:
                    self.states[link] = HELD
                elif self.states[link] == TRAP and len(data) >= LARGE:
                    for other, state in enumerate(self.states):
                        if state == TRAP:
                            self.states[other] = ARMED
                if (delay := self.states[link]) > 0:
                    time.sleep(delay)
                while (state := self.states[link]) == HELD:
                    time.sleep(0.02)
                if not data or state == DROPPED:
                    break
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def link(sender, receiver):
    return PARTIES.index(sender) * len(PARTIES) + PARTIES.index(receiver)


def socket_inode(from_port, to_port):
    """Looks up one loopback connection as `ss` does, and gives 0 if the caller has gone. The layouts are in sock_diag(7)."""
    sock_diag, by_family, request, any_state, any_cookie = 4, 20, 1, 2**32 - 1, b"\xff" * 8
    address = socket.inet_aton(LOOPBACK)
    query = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, any_state)
    query += struct.pack("!HH16s16sI8s", from_port, to_port, address, address, 0, any_cookie)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, sock_diag) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(query), by_family, request, 0, 0) + query)
        reply = kernel.recv(1024)
    return struct.unpack_from("=I", reply, 84)[0] if struct.unpack_from("=H", reply, 4) == (by_family,) else 0


def spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
