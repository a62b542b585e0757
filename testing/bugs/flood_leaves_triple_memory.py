"""After large writes have timed out, every replica stays far past its memory quota, and counts none of the excess.

The same registers are overwritten at the same size, so the data never grows. Two nodes stall again and again during
the load, so that writes time out on any machine. With `--no-stalls` the load alone does that, on two cores.
In the control there is no stall, and the same writes come a few at a time.
"""

import os
import re
import time
from pathlib import Path

from floodrig import write, write_with_stalls
from rig import CONTROL, flag, main, say

QUOTA_MIB = 200
# A container of this size gives a node that quota by default.
CONTAINER_MIB = QUOTA_MIB * 4 // 3 + 256
# The quota, its margin, and slack for the allocator.
AT_REST_MIB = QUOTA_MIB * 14 // 10


def resident_mib(rig):
    status = [Path(f"/proc/{rig.running[node].pid}/status").read_text() for node in rig.nodes]
    return [int(re.search(r"VmRSS:\s+(\d+)", it)[1]) >> 10 for it in status]


def show(rig, when):
    counted = [round(rig.metrics(node).get("pawl_memory_used_bytes", 0) / 2**20) for node in rig.nodes]
    say(f"{when}, the nodes count {counted} MiB toward their quota of {QUOTA_MIB}, and take {resident_mib(rig)}")


def scenario(rig):
    if flag("no-stalls"):
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    rig.form(shards=20)
    for node in rig.nodes:
        rig.kill(node)
        rig.start(node, flags=["--max-memory", QUOTA_MIB])
        assert rig.await_ready(node)
    write(rig, 5, 8, lambda replies, keys: replies.total() < len(keys))
    show(rig, "with all the registers written")

    end = time.monotonic() + (30 if CONTROL else 85)
    write_with_stalls(rig, lambda: time.monotonic() < end and min(resident_mib(rig)) < CONTAINER_MIB + 60)
    show(rig, "at its end")
    time.sleep(20)
    show(rig, "after 20 s of rest")
    over = [it for it in resident_mib(rig) if it > AT_REST_MIB]
    say(f"{len(over)} of 5 take over {AT_REST_MIB} MiB at rest. The container that has this quota has {CONTAINER_MIB}")
    return len(over) >= 3


main(scenario, 148)
