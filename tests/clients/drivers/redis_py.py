"""Drives redis-py, with the settings of docs/clients.md. `driver.py` has the contract."""

import json
import sys

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode
from redis.retry import Retry

target = json.loads(sys.argv[1])
options = dict(retry=Retry(NoBackoff(), 0), socket_connect_timeout=1, socket_timeout=3)
if target["ca"]:
    options.update(ssl=True, ssl_ca_certs=target["ca"])
    options.update(username=target["user"], password=target["password"])
nodes = [ClusterNode("127.0.0.1", port) for port in target["ports"]]
if target["cluster"]:
    client = redis.RedisCluster(startup_nodes=nodes, **options)
else:
    client = redis.Redis(nodes[0].host, nodes[0].port, **options)

for line in sys.stdin:
    try:
        reply = client.execute_command(*json.loads(line))
        answer = {"reply": "OK" if reply is True else reply}
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        answer = {"error": f"{getattr(error, 'status_code', '')} {error}"}
    print(json.dumps(answer, default=bytes.decode), flush=True)
