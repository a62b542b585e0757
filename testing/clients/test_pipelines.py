"""A cluster client sends a refused command again after the rest of its pipeline."""

import json
import subprocess
import threading
import time

import pytest
import redis
from redis.cluster import ClusterNode

from cluster import Cluster
from driver import DRIVERS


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


class Pausing(redis.Connection):
    pauses = 0

    def send_packed_command(self, command, check_health=True):
        for number, piece in enumerate(command):
            if number:
                Pausing.pauses += 1
                time.sleep(2.5)
            super().send_packed_command([piece], check_health)


@pytest.mark.parametrize("pause", [0, 500], ids=["together", "apart"])
def test_nor_does_it_when_each_command_is_sent_again_by_itself(tmp_path, key, pause):
    with Cluster(tmp_path, secure=False) as cluster:
        command = ["node", DRIVERS / "ioredis_pipeline.mjs", str(cluster.ports[0]), str(pause)]
        command += [key + name for name in "abc"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as program:
            program.stdout.readline()
            restart = stop_writes(cluster, redis.RedisCluster("127.0.0.1", cluster.ports[0]), key)
            pairs = json.loads(program.communicate("go\n", timeout=60)[0])
        restart.join()
        assert ["OK", None] not in pairs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bug-bar-ends-at-the-wrong-place.md")
def test_ioredis_keeps_a_read_behind_a_versioned_write(insecure, key):
    """It does not know that command's key, and sends it to any node. No fault is needed."""
    command = ["node", DRIVERS / "ioredis_rotations.mjs", str(insecure.ports[0]), key]
    assert subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=120).stdout == b"in order\n"


def stop_writes(cluster, client, key, seconds=1.5):
    """Two nodes that do not serve this key to clients restart. Reads go on meanwhile."""
    own = cluster.ports.index(client.get_node_from_key(key).port)
    others = [node for node in cluster.nodes if node != own][:2]
    cluster.kill(*others)
    restart = threading.Timer(seconds, cluster.start, others)
    restart.start()
    return restart
