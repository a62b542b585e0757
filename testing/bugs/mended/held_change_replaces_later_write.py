"""A proxy's conditional or hash write that waits in a paused node must not undo what is acknowledged after it is given up.

Another node has just restarted, and a proxy that is an hour fast has written, either of which used to put the shard's
counters ahead. Two of the later writes change nothing. In the control no node is paused.
"""

import glob
import time

from rig import CONTROL, Error, main, say, until

# The held write, the later one, and a read.
CASES = [
    (("HSET", "merchant", "key", "retired"), ("HSET", "merchant", "key", "current"), ("HGET", "merchant", "key")),
    (("HSET", "fence", "state", "open"), ("HDEL", "fence", "state"), ("HGET", "fence", "state")),
    (("SET", "lock", "mine", "NX"), ("DELIFEQ", "lock", "mine"), ("GET", "lock")),
]


def answer(client, words):
    replies = until(lambda: [it for it in [client(*words)] if not isinstance(it, Error)], 30)
    assert replies, f"{words} is refused"
    return replies[0]


def scenario(rig):
    rig.form()
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    an_hour_fast = ["env", f"LD_PRELOAD={library}", "FAKETIME=+3600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    fast, earlier, later = rig.proxy("fast", on=an_hour_fast)[1], rig.proxy("earlier")[1], rig.proxy("later")[1]
    answer(fast, ("HSET", "other", "field", "value"))
    rig.kill(1)
    rig.start(1)
    assert rig.await_ready(1, seconds=30)
    for _ in range(3):
        answer(earlier, ("HSET", "warm", "field", "value"))
    if not CONTROL:
        rig.pause(0)
    say("the held writes got", earlier.many([held for held, _, _ in CASES]))
    for _, write, _ in CASES:
        answer(later, write)
    rig.wake(0)
    time.sleep(3)
    found = [answer(later, read) for _, _, read in CASES]
    say("after the node woke:", found)
    return found != ["current", None, None]


main(scenario)
