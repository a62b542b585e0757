"""Drives redis.asyncio, with the settings of docs/clients.md. `driver.py` has the contract."""

import asyncio
import json
import sys

import redis.asyncio
from redis.asyncio.cluster import ClusterNode
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from pawl_asyncio import dropping_unsent
from pawl_tls import async_cluster, trusting_only_async


async def main(target):
    connection_class = dropping_unsent(trusting_only_async(target["ca"]))
    options = dict(retry=Retry(NoBackoff(), 0), socket_connect_timeout=1, socket_timeout=3)
    options.update(username=target["user"], password=target["password"])
    nodes = [ClusterNode("127.0.0.1", port) for port in target["ports"]]
    if target["cluster"]:
        client = async_cluster(connection_class, startup_nodes=nodes, dynamic_startup_nodes=False, **options)
    else:
        options.update(host=nodes[0].host, port=nodes[0].port, connection_class=connection_class)
        client = redis.asyncio.Redis.from_pool(redis.asyncio.ConnectionPool(**options))

    for line in sys.stdin:
        try:
            reply = await client.execute_command(*json.loads(line))
            answer = {"reply": "OK" if reply is True else reply}
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            answer = {"error": str(error)}
        print(json.dumps(answer, default=bytes.decode), flush=True)


asyncio.run(main(json.loads(sys.argv[1])))
