"""In a plan for distant nodes, a brief load of versioned writes leaves every write refused for over ten seconds after it.

The load ends at its first refusal past 10,000 writes, and the data is under 1 MiB. The control's plan states no round trip.
"""

import time

from memoryrig import restart_with_quota
from rig import CONTROL, Error, main, option, say, until

ROUND_TRIP_MS, QUOTA_MIB = option("round-trip-ms", 600), option("quota", 200)


def scenario(rig):
    rig.form(shards=20, flags=[] if CONTROL else ["--round-trip-ms", ROUND_TRIP_MS])
    restart_with_quota(rig, QUOTA_MIB)
    loader, written = rig.client(0, timeout=30), 0
    for version in range(1, 200):
        replies = loader.many([("PAWL.SET", f"key{it}", version, b"x" * 4096) for it in range(128)])
        written += replies.count("OK")
        if written > 10_000 and any(isinstance(it, Error) for it in replies):
            break
    assert CONTROL or written > 10_000, "the load did not fill the pool for promises"
    ended, other = time.monotonic(), rig.client(1, timeout=30)
    say(f"the load has ended after {written} writes. Another client's small write gets", other("SET", "small", "v"))
    assert until(lambda: other("SET", "small", "v") == "OK", 60, 0.1)
    waited = time.monotonic() - ended
    say(f"its first write succeeded {waited:.1f} s after the load")
    return waited > 10


main(scenario, 110)
