"""TLS for redis-py that trusts the cluster's authority and no other. Copy it into your program.

redis-py adds `ssl_ca_certs` to the system's authorities, any of which would certify the host.
"""

import ssl

import redis


def trusting_only(ca_file):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(ca_file)

    # Do not pass ssl_ca_certs as well. Without it, a release of redis-py that ignores this
    # method cannot connect to the real nodes, so you will notice.
    class Connection(redis.SSLConnection):
        def _build_ssl_context(self):
            return context

    return Connection
