"""A cluster client sends a refused command again after the rest of its pipeline."""

import threading

import redis
from redis.cluster import ClusterNode

from cluster import Cluster


def test_a_read_does_not_run_ahead_of_a_write_that_is_sent_again(tmp_path, key):
    with Cluster(tmp_path, secure=False) as cluster:
        client = redis.RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", port) for port in cluster.ports])
        client.execute_command("PAWL.SET", key, 7, "key-7")
        own = cluster.ports.index(client.get_node_from_key(key).port)
        others = [node for node in cluster.nodes if node != own][:2]
        cluster.kill(*others)
        restart = threading.Timer(1.5, cluster.start, others)
        restart.start()

        pipeline = client.pipeline(transaction=False)
        pipeline.execute_command("PAWL.SET", key, 8, "key-8")
        pipeline.execute_command("PAWL.GET", key)
        written, read = pipeline.execute(raise_on_error=False)
        restart.join()
        assert isinstance(written, Exception) or read == [8, b"key-8"]
