"""Gives each zone, the proxies and the load cores of their own, as if they were on separate machines.

On shared cores somebody must lose. With equal priority a thousand proxies starve the load and the nodes. With a lower
one, a zone that restarts starves the proxies.
"""

import os

ZONE_COUNT = 3
FEWEST = ZONE_COUNT + 2

_all = sorted(os.sched_getaffinity(0))
_per_zone = max(1, len(_all) // 8)
_for_load = max(1, len(_all) * 3 // 16)

COUNT = len(_all)
NODES = _all[: ZONE_COUNT * _per_zone]
PROXIES = _all[len(NODES) : -_for_load]
LOAD = _all[-_for_load:]


def of_node(node: int) -> list[int]:
    first = node % ZONE_COUNT * _per_zone
    return NODES[first : first + _per_zone]
