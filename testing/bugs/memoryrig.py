"""Quotas, and the memory that nodes really take."""

import re
from pathlib import Path

from rig import Rig


def container_mib(quota_mib: int) -> int:
    """The size of the container in which a node has this quota by default."""
    return quota_mib * 4 // 3 + min(256, quota_mib * 4 // 3)


def restart_with_quota(rig: Rig, quota_mib: int) -> None:
    for node in rig.nodes:
        rig.kill(node)
        rig.start(node, flags=["--max-memory", quota_mib])
        assert rig.await_ready(node)


def resident_mib(rig: Rig, field: str = "VmRSS") -> list[int]:
    """Of each node that runs. The field "VmHWM" gives their peaks."""
    pages = [Path(f"/proc/{rig.running[node].pid}/status").read_text() for node in sorted(rig.running)]
    return [int(re.findall(rf"{field}:\s+(\d+)", it)[0]) >> 10 for it in pages]
