"""The faults. Each scenario starts with a whole cluster under load, and two old snapshots of its disks."""

# The results are listed in this order.
from . import restarts, outages, survivors, crowds, halts, losses, resets, late_writes, moves, watches  # noqa: F401, I001
from . import clones, contract, access, floods, flushes, controls  # noqa: F401
