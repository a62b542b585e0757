"""Reacts to merchants' fences through `pawl proxy`, without polling.

Start `pawl dev` and `pawl proxy`, then: pip install redis && python examples/watch_fences.py [HOST:PORT]
Change a fence with: pawl set 'm:{acme}:fence' on
"""

import sys
import time

import redis
from redis.backoff import NoBackoff
from redis.exceptions import ClusterDownError, TryAgainError
from redis.retry import Retry

FENCES = ["m:{acme}:fence", "m:{globex}:fence"]
TIMEOUT_SECONDS = 1
# The errors that end when the cluster is well again. LOST has no class, nor has a word that a tab follows.
PASSING = (redis.ConnectionError, redis.TimeoutError, TryAgainError, ClusterDownError)


def main(address: str = "127.0.0.1:6379") -> None:
    host, port = address.rsplit(":", 1)
    # Only this timer can find out that the proxy itself has stopped answering, and retries would hide it.
    pawl = redis.Redis(host, int(port), socket_timeout=TIMEOUT_SECONDS + 2, retry=Retry(NoBackoff(), 0), decode_responses=True)
    # The cursor 0 differs from everything, so the first reply has each fence as it is now.
    cursors = dict.fromkeys(FENCES, "0")
    while True:
        pairs = [word for pair in cursors.items() for word in pair]
        try:
            changes = pawl.execute_command("PAWL.WATCH", TIMEOUT_SECONDS * 1000, *pairs)
        except redis.RedisError as error:
            if not (isinstance(error, PASSING) or str(error).startswith(("TRYAGAIN", "CLUSTERDOWN", "LOST"))):
                raise
            # The cursors are still good, so the next reply has whatever changes meanwhile.
            print("the fences are unknown for now:", error, file=sys.stderr)
            time.sleep(0.1)
            continue
        for key, cursor, _version, value in changes:
            cursors[key] = cursor
            print(key, "is", value or "not set", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
