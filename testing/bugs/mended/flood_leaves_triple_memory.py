"""After large writes have timed out, every replica stays far past its memory quota, and counts none of the excess.

The same registers are overwritten at the same size, so the data never grows. Two nodes stall again and again during
the load, so that writes time out on any machine. With `--no-stalls` the load alone does that, on two cores.
In the control there is no stall, and the same writes come a few at a time.
"""

import os
import time

from floodrig import write, write_with_stalls
from memoryrig import container_mib, resident_mib, restart_with_quota
from rig import CONTROL, flag, main, say, until

QUOTA_MIB = 200
CONTAINER_MIB = container_mib(QUOTA_MIB)
# The quota, its margin, and slack for the allocator.
AT_REST_MIB = QUOTA_MIB * 14 // 10


def show(rig, when):
    counted = [round(rig.metrics(node).get("pawl_memory_used_bytes", 0) / 2**20) for node in rig.nodes]
    say(f"{when}, the nodes count {counted} MiB toward their quota of {QUOTA_MIB}, and take {resident_mib(rig)}")


def scenario(rig):
    if flag("no-stalls"):
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    rig.form(shards=20)
    restart_with_quota(rig, QUOTA_MIB)
    write(rig, 5, 8, lambda replies, keys: replies.total() < len(keys))
    show(rig, "with all the registers written")

    end = time.monotonic() + (30 if CONTROL else 85)
    write_with_stalls(rig, lambda: time.monotonic() < end)
    show(rig, "at its end")
    has_shrunk = until(lambda: max(resident_mib(rig)) <= AT_REST_MIB, 20)
    show(rig, "at rest")
    peaks = resident_mib(rig, "VmHWM")
    say(f"their peaks were {peaks} MiB. The container that has this quota has {CONTAINER_MIB}")
    return not has_shrunk or max(peaks) > CONTAINER_MIB


main(scenario, 148)
