"""A loopback of our own, on which each node may send only so many packets a second."""

import contextlib
import ctypes
import json
import os

from launcher import joined, run

CLONE_NEWNET = 0x40000000
# The queue limits bytes, so every packet counts as at least this many.
PACKET_BYTES = 10_000
BURST_PACKETS = 40
UNLIMITED = 10_000_000
# The cluster's 20 nodes, two that a case may add, and one link that all the library's instances share.
NODES = range(23)
INSTANCES = NODES[-1]


def gid(node):
    """The group id by which a node's packets are known."""
    return 61_000 + node


class Network:
    """Moves this process, and all that it starts from now on, into a new network namespace."""

    def __init__(self):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(f"cannot make a network namespace: {os.strerror(ctypes.get_errno())}")
        run("ip", "link", "set", "lo", "up")
        sizes = f"stab mpu {PACKET_BYTES} mtu 70000 tsize 512 linklayer ethernet"
        # A device has one lock for all its queues, so each node needs a device of its own.
        for device in map(_device, NODES):
            run("ip", "link", "add", device, "up", "mtu", "65536", "type", "ifb")
            _tc([f"qdisc add dev {device} root handle 1: {sizes} htb default 1"])
        self.limit(None)
        _tc(f"qdisc add dev {_device(node)} parent 1:1 pfifo limit 5000" for node in NODES)
        devices = ", ".join(f'{gid(node)} : "{_device(node)}"' for node in NODES)
        _nft(
            "add table netdev narrow",
            "add chain netdev narrow out { type filter hook egress device lo priority 0; }",
            f"add rule netdev narrow out fwd to meta skgid map {{ {devices} }}",
        )

    def limit(self, packets_per_s, nodes=NODES):
        """With None, packets are only counted."""
        bits = (packets_per_s or UNLIMITED) * PACKET_BYTES * 8
        burst = f"{BURST_PACKETS * PACKET_BYTES // 1000}k" if packets_per_s else "1000m"
        shape = f"htb rate {bits}bit burst {burst} cburst {burst} quantum 60000"
        _tc(f"class replace dev {_device(node)} parent 1: classid 1:1 {shape}" for node in nodes)

    def limit_instances(self, packets_per_s):
        """Their queue holds a second's packets."""
        self.limit(packets_per_s, [INSTANCES])
        _tc([f"qdisc change dev {_device(INSTANCES)} parent 1:1 pfifo limit {packets_per_s or 5000}"])

    @contextlib.contextmanager
    def put_last(self, ports):
        """What leaves these ports waits for all of its node's other packets, as in a fair queue."""
        for device in map(_device, NODES[:-1]):
            run("ip", "link", "set", device, "txqueuelen", 5000)
            _tc([f"qdisc replace dev {device} parent 1:1 pfifo_fast"])
        _nft(f"insert rule netdev narrow out tcp sport {_set(ports)} meta priority set 0:2")
        yield
        _tc(f"qdisc replace dev {_device(node)} parent 1:1 pfifo limit 5000" for node in NODES[:-1])

    def silence(self, nodes, ports):
        """Loses all that the nodes send, and all that is sent to them. They listen on `ports`."""
        _lose(f"meta skgid {_set(map(gid, nodes))}", f"tcp dport {_set(ports)}")

    def cut(self, side, other_side, peer_port):
        def dialled(callers, callees):
            return f"meta skgid {_set(map(gid, callers))} tcp dport {_set(map(peer_port, callees))}"

        _lose(dialled(side, other_side), dialled(other_side, side))

    def heal(self):
        _nft("delete table ip fault")

    def queues(self):
        """For each node: the `packets` that it has sent, its `drops`, and `qlen` now waiting."""
        queues = json.loads(run("tc", "-s", "-j", "qdisc", "show"))
        by_device = {queue["dev"]: queue for queue in queues if queue["kind"].startswith("pfifo")}
        return [by_device[_device(node)] for node in NODES]


def _lose(*matches):
    """Loses both directions of each connection on which a matching packet is sent.

    Packets are dropped as they arrive, because TCP is told of one that is dropped as it leaves.
    """
    _nft(
        "add table ip fault",
        "add set ip fault lost { type inet_service . inet_service; flags dynamic; size 1000000; }",
        "add chain ip fault out { type filter hook output priority 0; }",
        *(f"add rule ip fault out {it} add @lost {{ tcp sport . tcp dport }}" for it in matches),
        "add chain ip fault in { type filter hook input priority 0; }",
        "add rule ip fault in tcp sport . tcp dport @lost drop",
        "add rule ip fault in tcp dport . tcp sport @lost drop",
    )


def _set(items):
    return f"{{ {joined(items)} }}"


def _device(node):
    return f"narrow{node}"


def _tc(commands):
    run("tc", "-batch", "-", input="\n".join(commands) + "\n")


def _nft(*commands):
    run("nft", "-f", "-", input="\n".join(commands) + "\n")
