"""A node is lost, and every library reaches every shard again within ten seconds."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count, product

import pytest
import redis
from redis.crc import key_slot

from cluster import SHARDS, Cluster, Proxy
from driver import TLS_LIBRARIES, Driver, Refused
from links import Links, in_background

PROMISE_SECONDS = 10


# A killed node's machine resets its connections. A frozen one is silent, as after a power cut.
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_every_shard_is_reached_again(fresh, fault):
    survive(fresh, fault.name, lambda: fresh.processes[0].send_signal(fault))


def test_clients_leave_a_node_that_is_cut_off_from_its_peers(tmp_path):
    cluster = Cluster(tmp_path, secure=True)
    with Links(cluster, 0) as links, cluster:
        survive(cluster, "cut off", links.cut)


def test_node_redis_connects_although_its_first_map_names_a_dead_node(tmp_path):
    """The client asks node 1 through a relay, which kills node 0 as the map passes."""
    with Cluster(tmp_path, secure=False) as cluster, socket.create_server(("127.0.0.1", 0)) as informant:
        deadline = time.monotonic() + 30
        while not maps_node_0(cluster):
            assert time.monotonic() < deadline
            time.sleep(0.05)

        def carry(source, sink):
            with source:
                while data := source.recv(1 << 16):
                    if b":%d\r\n" % cluster.ports[0] in data and 0 in cluster.processes:
                        cluster.kill(0)
                    sink.sendall(data)

        def relay():
            while True:
                near, far = informant.accept()[0], socket.create_connection(("127.0.0.1", cluster.ports[1]))
                in_background(carry, near, far)
                in_background(carry, far, near)

        in_background(relay)
        with Driver("node-redis", cluster, "cluster", ports=[informant.getsockname()[1]]) as send:
            assert reach(send, "node-redis", 1, time.monotonic() + 30) < 30
        assert 0 not in cluster.processes


def maps_node_0(cluster):
    with suppress(redis.RedisError), redis.Redis("127.0.0.1", cluster.ports[1]) as client:
        return any(owner[1] == cluster.ports[0] for _, _, owner in client.execute_command("CLUSTER", "SLOTS"))


def test_redis_py_falls_back_on_an_address_that_it_was_given_and_that_its_map_lacks(secure, tmp_path):
    """A proxy's map names only itself, as a node's names only those that are up."""
    first, second = Proxy(secure, tmp_path / "first"), Proxy(secure, tmp_path / "second")
    with ExitStack() as stack:
        with first:
            send = stack.enter_context(Driver("redis-py", first, "cluster", ports=first.ports + second.ports))
            assert reach(send, "given", 1, time.monotonic() + 30) < 30
        with second:
            assert reach(send, "given", 2, time.monotonic() + 30) < 30


@pytest.mark.parametrize("library", ["redis-py", "redis.asyncio"])
def test_redis_py_outlives_every_node_that_it_was_given(fresh, library):
    with Driver(library, fresh, "cluster", ports=fresh.ports[:1]) as send:
        assert reach(send, library, 1, time.monotonic() + 30) < 30
        fresh.kill(0)
        assert reach(send, library, 2, time.monotonic() + 30) < 30


def survive(cluster, fault_name, lose_node_0):
    # Cluster clients lose the node that they first asked. A plain client knows one address only,
    # so there the question is whether it feels the loss of another.
    ports = {"cluster": cluster.ports, "plain": cluster.ports[1:]}
    with ExitStack() as stack, ThreadPoolExecutor(2 * len(TLS_LIBRARIES) + 1) as threads:
        drivers = {
            f"{library} {mode}": stack.enter_context(Driver(library, cluster, mode, ports=ports[mode]))
            for library, mode in product(TLS_LIBRARIES, ports)
        }
        drivers["redis-py pipelines"] = stack.enter_context(Driver("redis-py", cluster, "cluster", pipelined=True))

        def reach_all(version, patience_seconds):
            deadline = time.monotonic() + patience_seconds
            times = threads.map(lambda name: reach(drivers[name], name, version, deadline), drivers)
            return dict(zip(drivers, times))

        assert max(reach_all(1, 30).values()) < 30
        lose_node_0()
        seconds = reach_all(2, PROMISE_SECONDS)

    print(fault_name, {name: round(taken, 1) for name, taken in seconds.items()})
    assert max(seconds.values()) < PROMISE_SECONDS, seconds


def reach(send, name, version, deadline):
    """The seconds that it took to write and read back a key of each shard."""
    started = time.monotonic()
    for shard in range(SHARDS):
        key = key_in(shard, name)
        while not writes_and_reads(send, key, version):
            if time.monotonic() > deadline:
                return float("inf")
            time.sleep(0.05)
    return time.monotonic() - started


def writes_and_reads(send, key, version):
    with suppress(Refused):
        send("PAWL.SET", key, version, version)
        assert send("GET", key) == str(version)
        return True
    return False


def key_in(shard, name):
    keys = (f"{name} {number}" for number in count())
    return next(key for key in keys if key_slot(key.encode()) * SHARDS // 16384 == shard)
