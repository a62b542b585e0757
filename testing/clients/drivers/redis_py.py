"""Drives redis-py, with the settings of docs/clients.md. `driver.py` has the contract."""

import json
import sys

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, ClusterPipeline
from redis.exceptions import AskError, MovedError
from redis.retry import Retry

from pawl_tls import trusting_only

target = json.loads(sys.argv[1])
options = dict(retry=Retry(NoBackoff(), 0), socket_connect_timeout=1, socket_timeout=3, decode_responses=True)
if target["ca"]:
    options.update(connection_class=trusting_only(target["ca"]))
    options.update(username=target["user"], password=target["password"])
nodes = [ClusterNode("127.0.0.1", port) for port in target["ports"]]
if target["cluster"]:
    ClusterPipeline.ERRORS_ALLOW_RETRY = (MovedError, AskError)
    client = redis.RedisCluster(startup_nodes=nodes, dynamic_startup_nodes=False, **options)
else:
    pool = redis.ConnectionPool(host=nodes[0].host, port=nodes[0].port, **options)
    client = redis.Redis.from_pool(pool)

for line in sys.stdin:
    try:
        if target.get("pipelined"):
            [reply] = client.pipeline(transaction=False).execute_command(*json.loads(line)).execute()
        else:
            reply = client.execute_command(*json.loads(line))
        answer = {"reply": "OK" if reply is True else reply}
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        answer = {"error": f"{getattr(error, 'status_code', '')} {error}"}
    print(json.dumps(answer), flush=True)
