"""Rotates a merchant's signing key, then reads the merchant as a service would.

Start `pawl dev`, then: pip install redis && python examples/rotate_key.py [HOST:PORT]
For any other cluster, follow the address with D/clients, which turns on TLS and the password.
"""

import sys
import time
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from pawl_tls import trusting_only

PATIENCE_SECONDS = 15


def main(address="127.0.0.1:7000", credentials=None):
    pawl = connect(address, credentials)
    # The braces put one merchant's registers in one shard.
    key, rules, fence = (f"m:{{acme}}:{name}" for name in ("key-version", "fraud-rules", "fence"))

    advance(pawl, rules, 1, "rules-1")
    advance(pawl, fence, 1, "instant-payouts")

    retired, _ = persist(pawl, "PAWL.GET", key)
    for version in (retired + 1, retired + 2):
        if advance(pawl, key, version, f"signing-key-{version}"):
            print(f"rotated to version {version}")

    # A delayed copy of the first rotation arrives.
    if not advance(pawl, key, retired + 1, f"signing-key-{retired + 1}"):
        print(f"version {retired + 1} is retired, and stays so")

    # Each value is current. The three together are not a snapshot.
    print("merchant acme:", *persist(pawl, "MGET", key, rules, fence))


def connect(address, credentials):
    host, port = address.rsplit(":", 1)
    # Left to itself the library re-sends after a broken connection, which is unsafe for a SET.
    options = dict(retry=Retry(NoBackoff(), 0), decode_responses=True)
    if credentials is not None:
        password = Path(credentials, "writer.password").read_text().strip()
        options.update(connection_class=trusting_only(Path(credentials, "ca.pem")))
        options.update(username="writer", password=password)
    return redis.Redis.from_pool(redis.ConnectionPool(host=host, port=int(port), **options))


def advance(pawl, key, version, value):
    """True if this version is now in force, and False if another writer got further."""
    try:
        persist(pawl, "PAWL.SET", key, version, value)
    except redis.ResponseError as error:
        if str(error).startswith("STALE"):
            return False
        raise
    return True


def persist(pawl, *command):
    """Sends a read or a versioned write until it is answered. Never use it for a plain SET.

    If it gives up, an earlier attempt may have taken effect, whatever the last error says.
    """
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return pawl.execute_command(*command)
        except redis.RedisError as error:
            if not is_passing(error) or time.monotonic() > deadline:
                raise
        time.sleep(0.1)


def is_passing(error):
    match error:
        # NOAUTH or WRONGPASS, which the library counts among its connection errors.
        case redis.AuthenticationError():
            return False
        # TRYAGAIN: nothing was written.
        case redis.exceptions.TryAgainError():
            return True
        # No answer, so a write may or may not take effect. PAWL.SET is safe to repeat.
        case redis.ConnectionError() | redis.TimeoutError():
            return True
        # UNCERTAIN is the same doubt. STALE, NOPERM and ERR would only be given again, and
        # CLUSTERDOWN, LOST and OOM need the operator. Fail the payment: never use a remembered key.
        case _:
            return str(error).startswith("UNCERTAIN")


if __name__ == "__main__":
    main(*sys.argv[1:])
