"""TLS for redis-py that trusts the cluster's authority and no other. Copy it into your program.

redis-py adds `ssl_ca_certs` to the system's authorities, any of which would certify the host.
"""

import ssl

import redis
import redis.asyncio


def trusting_only(ca_file):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(ca_file)

    # Do not pass ssl_ca_certs as well. Without it, a release of redis-py that ignores this
    # method cannot connect to the real nodes, so you will notice.
    class Connection(redis.SSLConnection):
        def _build_ssl_context(self):
            return context

    return Connection


def trusting_only_async(ca_file):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(ca_file)

    class Connection(redis.asyncio.SSLConnection):
        def _connection_arguments(self):
            return {**super()._connection_arguments(), "ssl": context}

    return Connection


def async_cluster(connection_class, **options):
    # This client takes no connection class, but it connects only when it is first used.
    client = redis.asyncio.RedisCluster(ssl=True, **options)
    client.connection_kwargs["connection_class"] = connection_class
    for node in client.nodes_manager.startup_nodes.values():
        node.connection_class = connection_class
    return client
