"""The faults. Each scenario starts with a whole cluster under load, and two old snapshots of its disks."""

from . import access, contract, floods, flushes, halts, losses, moves, outages, resets, restarts, survivors  # noqa: F401
