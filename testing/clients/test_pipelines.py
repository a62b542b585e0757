"""A cluster client sends a refused command again after the rest of its pipeline."""

import json
import subprocess
import threading
import time
from contextlib import suppress

import pytest
import redis
from redis.cluster import ClusterNode

from cluster import Cluster, Proxy
from driver import DRIVERS, Driver, Refused


class Overtaken(Exception):
    """A read ran ahead of a write that succeeded."""


def test_a_read_does_not_run_ahead_of_a_write_that_is_sent_again(tmp_path, key):
    with Cluster(tmp_path, secure=False) as cluster:
        client = redis.RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", port) for port in cluster.ports])
        client.execute_command("PAWL.SET", key, 7, "key-7")
        restart = stop_writes(cluster, client, key)

        pipeline = client.pipeline(transaction=False)
        pipeline.execute_command("PAWL.SET", key, 8, "key-8")
        pipeline.execute_command("PAWL.GET", key)
        written, read = pipeline.execute(raise_on_error=False)
        restart.join()
        assert isinstance(written, Exception) or read == [8, b"key-8"]


def test_nor_does_it_when_the_pipeline_pauses(tmp_path, key):
    """redis-py sends a pipeline in pieces of about 6 KB, and its process may be kept waiting between them."""
    with Cluster(tmp_path, secure=False) as cluster:
        client = redis.RedisCluster("127.0.0.1", cluster.ports[0], connection_class=Pausing)
        client.execute_command("PAWL.SET", key, 7, "key-7")
        restart = stop_writes(cluster, client, key, seconds=3)

        pipeline = client.pipeline(transaction=False)
        pipeline.execute_command("PAWL.SET", key, 8, "key-8")
        for number in range(12):
            pipeline.get(f"{key}{number}".ljust(500, "x"))
        pipeline.execute_command("PAWL.GET", key)
        written, *_, read = pipeline.execute(raise_on_error=False)
        restart.join()
        assert Pausing.pauses
        assert isinstance(written, Exception) or read == [8, b"key-8"]


def test_nor_does_it_when_the_first_command_arrives_alone(tmp_path, key):
    """redis-py ends a piece before a command of over 6 KB."""
    with Cluster(tmp_path, secure=False) as cluster:
        client = redis.RedisCluster("127.0.0.1", cluster.ports[0], connection_class=Pausing)
        client.execute_command("PAWL.SET", key, 7, "key-7")
        restart = stop_writes(cluster, client, key, seconds=4)
        time.sleep(1)

        pipeline = client.pipeline(transaction=False)
        pipeline.execute_command("PAWL.SET", key, 8, "key-8")
        pipeline.hset(f"{key}large", mapping={"a": "v" * 4000, "b": "v" * 4000})
        pipeline.execute_command("PAWL.GET", key)
        written, _, read = pipeline.execute(raise_on_error=False)
        restart.join()
        assert isinstance(written, Exception) or read == [8, b"key-8"]


@pytest.mark.parametrize(("mode", "gap"), [("plain", " "), ("cluster", "\t")])
def test_only_the_redis_crates_cluster_client_gets_the_refusal_that_is_not_sent_again(tmp_path, key, mode, gap):
    with Cluster(tmp_path, secure=False) as cluster:
        cluster.kill(*cluster.nodes)
        cluster.start(*cluster.nodes)
        deadline, refusal = time.monotonic() + 30, ""
        with Driver("redis-rs", cluster, mode) as send:
            while not refusal.startswith("CLUSTERDOWN"):
                assert time.monotonic() < deadline, refusal
                refusal = str(pytest.raises(Refused, send, "SET", key, "value").value)
        assert refusal.startswith(f"CLUSTERDOWN{gap}")


@pytest.mark.parametrize("mode", ["plain", "cluster"])
def test_so_does_only_its_cluster_client_at_a_proxy(fresh, tmp_path, key, mode):
    with Proxy(fresh, tmp_path) as proxy, Driver("redis-rs", proxy, mode) as send:
        fresh.kill(*fresh.nodes)
        refusal = str(pytest.raises(Refused, send, "GET", key).value)
        assert ("TRYAGAIN\t" in refusal) == (mode == "cluster"), refusal


def test_and_so_does_a_pipeline_of_redis_pys(fresh, tmp_path, key):
    with Proxy(fresh, tmp_path) as proxy, redis.RedisCluster("127.0.0.1", proxy.ports[0]) as client:
        fresh.kill(*fresh.nodes)
        refusals = client.pipeline(transaction=False).get(key).get(key).execute(raise_on_error=False)
        assert all("TRYAGAIN\t" in str(it) for it in refusals), refusals


def test_a_plain_client_of_a_proxy_gets_its_typed_error_whoever_has_fetched_the_map(fresh, tmp_path, key):
    with Proxy(fresh, tmp_path) as proxy, redis.RedisCluster("127.0.0.1", proxy.ports[0]):
        fresh.kill(*fresh.nodes)
        pytest.raises(redis.exceptions.TryAgainError, redis.Redis(port=proxy.ports[0]).get, key)


@pytest.mark.xfail(strict=True, raises=redis.exceptions.TryAgainError, reason="see journal/bug-lone-refusal-sent-again.md")
def test_and_so_does_a_command_of_redis_pys_cluster_client_that_comes_alone(fresh, tmp_path, key):
    """A limit: its connection is just like a plain client's. That is used directly, to see the refusal that it would act on."""
    with Proxy(fresh, tmp_path) as proxy, pytest.raises(redis.ResponseError) as refusal:
        client = redis.RedisCluster("127.0.0.1", proxy.ports[0])
        fresh.kill(*fresh.nodes)
        client.get_default_node().redis_connection.get(key)
    if not str(refusal.value).startswith("TRYAGAIN\t"):
        raise refusal.value


class Pausing(redis.Connection):
    pauses = 0

    def send_packed_command(self, command, check_health=True):
        for number, piece in enumerate(command):
            if number:
                Pausing.pauses += 1
                time.sleep(2.5)
            super().send_packed_command([piece], check_health)


@pytest.mark.parametrize("pause", [0, 500], ids=["together", "apart"])
@pytest.mark.parametrize(
    "library",
    [("ioredis", "{}"), ("iovalkey", "{}"), ("iovalkey", '{"enableReadyCheck": false}')],
    ids=["named", "unnamed", "without-a-greeting"],
)
def test_nor_does_it_when_each_command_is_sent_again_by_itself(tmp_path, key, pause, library):
    with Cluster(tmp_path, secure=False) as cluster:
        keys, client = [key + name for name in "abc"], redis.RedisCluster("127.0.0.1", cluster.ports[0])
        command = ["node", DRIVERS / "ioredis_pipeline.mjs", *library, str(cluster.ports[0]), str(pause), *keys]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as program:
            program.stdout.readline()
            restart = stop_writes(cluster, client, key, seconds=3)
            pairs = json.loads(program.communicate("go\n", timeout=60)[0])
        restart.join()
        assert ["OK", None] not in pairs
        # The server's own refusal reaches the program, so the library has not sent that write again.
        assert all(written.startswith(("TRYAGAIN\t", "UNCERTAIN ")) for written, _ in pairs), pairs
        if not pause:
            assert all(read and read.startswith(("TRYAGAIN\t", "ERR not run")) for _, read in pairs), pairs

        deadline = time.monotonic() + 30
        while True:
            with suppress(redis.RedisError):
                client.set(key, "healed")
                break
            assert time.monotonic() < deadline
        assert not any(client.get(key) for key, (written, _) in zip(keys, pairs) if written.startswith("TRYAGAIN"))
        again = subprocess.run(command, input="go\n", stdout=subprocess.PIPE, encoding="utf-8", check=True, timeout=60)
        assert json.loads(again.stdout.splitlines()[-1]) == [["OK", "new"]] * 3


@pytest.mark.parametrize("form", ["SET", "PAWL.SET"])
def test_ioredis_keeps_a_read_behind_a_versioned_write(insecure, key, form):
    """It does not know the key of PAWL.SET, and sends that to any primary of its map."""
    command = ["node", DRIVERS / "ioredis_rotations.mjs", str(insecure.ports[0]), key, form]
    assert subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=120).stdout == b"in order\n"


@pytest.mark.xfail(strict=True, raises=Overtaken, reason="see journal/bug-new-map-splits-a-pipeline.md")
def test_redis_py_keeps_a_pipeline_in_order_while_a_node_returns_to_the_map(tmp_path, key):
    """The new map comes between two commands, as when another thread fetches it. The write is then slow on its way."""
    with Cluster(tmp_path, secure=False) as cluster:
        entrance = redis.RedisCluster("127.0.0.1", cluster.ports[0])
        entrance.execute_command("PAWL.SET", key, 7, "key-7")
        home = entrance.get_node_from_key(key).port
        cluster.kill(node := cluster.ports.index(home))
        other = cluster.ports[node - 1]
        await_owner([other], key, lambda port: port != home)
        client = redis.RedisCluster("127.0.0.1", other, connection_class=SlowToWrite)
        cluster.start(node)
        await_owner(cluster.ports, key, lambda port: port == home)

        look_up = client.nodes_manager.get_node_from_slot

        def look_up_and_refresh(*arguments, **options):
            found = look_up(*arguments, **options)
            client.nodes_manager.initialize()
            return found

        client.nodes_manager.get_node_from_slot = look_up_and_refresh
        pipeline = client.pipeline(transaction=False)
        pipeline.execute_command("PAWL.SET", key, 8, "key-8")
        written, read = pipeline.get(key).execute()
        assert written == b"OK"
        if read == b"key-7":
            raise Overtaken


class SlowToWrite(redis.Connection):
    def send_packed_command(self, command, check_health=True):
        if b"PAWL.SET" in command[0]:
            threading.Timer(0.5, super().send_packed_command, [command, False]).start()
        else:
            super().send_packed_command(command, check_health)


def await_owner(informants, key, is_expected):
    def owner(informant):
        with suppress(redis.RedisError, redis.exceptions.RedisClusterException), redis.RedisCluster("127.0.0.1", informant) as client:
            return client.get_node_from_key(key).port

    deadline = time.monotonic() + 30
    while not all(port and is_expected(port) for port in map(owner, informants)):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def stop_writes(cluster, client, key, seconds=1.5):
    """Two nodes that do not serve this key to clients restart. Reads go on meanwhile."""
    own = cluster.ports.index(client.get_node_from_key(key).port)
    others = [node for node in cluster.nodes if node != own][:2]
    cluster.kill(*others)
    restart = threading.Timer(seconds, cluster.start, others)
    restart.start()
    return restart
