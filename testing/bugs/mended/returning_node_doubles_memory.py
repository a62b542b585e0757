"""A node that was off while keys were deleted and others written holds both sets as it recovers, far past its quota.

The data is under the quota at all times. In the control the same keys are overwritten, and none is deleted.
"""

from concurrent.futures import ThreadPoolExecutor

from memoryrig import resident_mib, restart_with_quota
from rig import CONTROL, main, option, say, until

SHARDS, KEYS, QUOTA_MIB = option("shards", 8), 50_000, 224
FLAGS = ["--max-memory", QUOTA_MIB]
UP = [0, 1, 2, 3]


def write_all(rig, command):
    def part(node):
        client, left = rig.client(node, timeout=20), [command(it) for it in range(node, KEYS, len(UP))]
        while left:
            batch, left = left[:128], left[128:]
            left += [it for it, reply in zip(batch, client.many(batch), strict=False) if reply not in ("OK", 0, 1)]

    with ThreadPoolExecutor() as pool:
        list(pool.map(part, UP))


def scenario(rig):
    rig.form(shards=SHARDS)
    restart_with_quota(rig, QUOTA_MIB)
    write_all(rig, lambda it: ("SET", f"old:{it}", "a" * 4000))
    rig.kill(4)
    if not CONTROL:
        write_all(rig, lambda it: ("DEL", f"old:{it}"))
    write_all(rig, lambda it: ("SET", f"{'old' if CONTROL else 'new'}:{it}", "b" * 4000))
    assert until(lambda: all(rig.metrics(it).get("pawl_registers") == KEYS for it in UP), 100, 0.5), "tombstones stay"
    used, usual = rig.metrics(0)["pawl_memory_used_bytes"] / 2**20, resident_mib(rig)[0]
    say(f"the peers count {used:.0f} MiB toward a quota of {QUOTA_MIB}, and node 0 takes {usual} MiB in all")

    rig.start(4, flags=FLAGS)
    is_ready = rig.await_ready(4, seconds=25)
    peak = resident_mib(rig, "VmHWM")[4]
    # The documented margins, what the program itself takes, and 48 MiB more for the recovery's buffers.
    allowed = QUOTA_MIB * 17 / 16 + 4 + used / SHARDS + max(0, usual - used) + 48
    say(f"node 4 is {'ready' if is_ready else 'not ready'}; its peak was {peak} MiB, where {allowed:.0f} would do")
    return peak > allowed or not is_ready


main(scenario, 148)
