"""Rotates a merchant's signing key, then reads the merchant as a service would.

Start `pawl dev`, then: pip install redis && python examples/rotate_key.py [HOST:PORT]
For any other cluster, follow the address with D/clients, which turns on TLS and the password.
"""

import secrets
import sys
import time
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from pawl_tls import trusting_only

PATIENCE_SECONDS = 15
# One hash, so that its fields are read and changed together.
MERCHANT = "m:acme"


def main(address="127.0.0.1:7000", credentials=None):
    pawl = connect(address, credentials)
    rotate(pawl)
    version = rotate(pawl)

    # A rival controller had read the same version, and offers its own key.
    if not advance(pawl, version, {"key": "the rival's"}):
        print(f"version {version} has one winner")

    merchant = persist(pawl, "HGETALL", MERCHANT)
    print("merchant acme:", merchant["key"], merchant["fence"])


def rotate(pawl):
    """Replaces the key and its fence, and keeps the other fields. Any number of controllers may do this at once."""
    while True:
        old, fields = persist(pawl, "PAWL.HGETALL", MERCHANT)
        # Each try has a new key. One whose reply was lost may have been in force, and retired since.
        version, key = old + 1, f"key-{secrets.token_hex(8)}"
        if advance(pawl, version, {**fields, "key": key, "fence": f"fence-{version}"}):
            print(f"rotated to version {version}: {key}")
            return version


def connect(address, credentials):
    host, port = address.rsplit(":", 1)
    # Left to itself the library re-sends after a broken connection, which is unsafe for a SET.
    options = dict(retry=Retry(NoBackoff(), 0), decode_responses=True, protocol=3)
    if credentials is not None:
        password = Path(credentials, "writer.password").read_text("utf-8-sig").strip()
        options.update(connection_class=trusting_only(Path(credentials, "ca.pem")))
        options.update(username="writer", password=password)
    return redis.Redis.from_pool(redis.ConnectionPool(host=host, port=int(port), **options))


def advance(pawl, version, fields):
    """True if these fields are now in force, and False if another writer has this version or a higher one."""
    try:
        persist(pawl, "PAWL.HSET", MERCHANT, version, *(word for field in fields.items() for word in field))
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
        # TRYAGAIN: nothing was written. It lacks this class if a tab follows the word.
        case redis.exceptions.TryAgainError():
            return True
        # No answer, so a write may or may not take effect. PAWL.HSET is safe to repeat.
        case redis.ConnectionError() | redis.TimeoutError():
            return True
        # UNCERTAIN is the same doubt. STALE, NOPERM and ERR would only be given again, and
        # CLUSTERDOWN, LOST and OOM need the operator. Fail the payment: never use a remembered key.
        case _:
            return str(error).startswith(("TRYAGAIN", "UNCERTAIN"))


if __name__ == "__main__":
    main(*sys.argv[1:])
