"""A cluster client sends a refused command again after the rest of its pipeline."""

import json
import subprocess
import threading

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
        assert (written, read) != (b"OK", [7, b"key-7"])


def test_nor_does_it_when_each_command_is_sent_again_by_itself(tmp_path, key):
    with Cluster(tmp_path, secure=False) as cluster:
        command = ["node", DRIVERS / "ioredis_pipeline.mjs", str(cluster.ports[0]), *(key + name for name in "abc")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as program:
            program.stdout.readline()
            restart = stop_writes(cluster, redis.RedisCluster("127.0.0.1", cluster.ports[0]), key)
            pairs = json.loads(program.communicate("go\n", timeout=60)[0])
        restart.join()
        assert ["OK", None] not in pairs


def stop_writes(cluster, client, key):
    """Two nodes that do not serve this key to clients restart. Reads go on meanwhile."""
    own = cluster.ports.index(client.get_node_from_key(key).port)
    others = [node for node in cluster.nodes if node != own][:2]
    cluster.kill(*others)
    restart = threading.Timer(1.5, cluster.start, others)
    restart.start()
    return restart
