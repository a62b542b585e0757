"""What each case does, and which target judges it."""

from dataclasses import dataclass, field
from typing import Callable

import targets


@dataclass(frozen=True)
class Case:
    name: str
    description: str
    target: Callable
    # A second, for each node. With None they are only counted.
    packets: int | None = 6000
    # Changes to the usual load, for the whole case. See testing/workloads/customer.toml.
    load: dict = field(default_factory=dict)
    # Changes to it for the main phase. If there are several, they take turns of `turn_s`.
    phases: tuple = ()
    turn_s: int = 3
    tail_s: int = 3


def hot(share, *merchants):
    return {"hot_share": share, "hot_merchants": merchants}


def overload(factor, target):
    description = f"{factor} times the usual load, with a sudden start and end"
    return Case(f"load-{factor}", description, target, phases=[{"rate_factor": factor}], tail_s=12)


def writes_only(name, rate, target):
    load = {"reads_per_s": 0, "writes_per_s": rate}
    return Case(name, f"Only {rate:,} writes a second, with no limit", target, None, load, tail_s=1)


# Merchants from here on are usually idle, so all of a hot one's traffic is new.
COLD = 50_000

_ALL = [
    Case("usual", "15,000 requests a second, with 6,000 packets for each node", targets.calm),
    Case("unlimited", "The usual load, with no limit on packets", targets.calm, packets=None),
    Case(
        "hot",
        "One merchant suddenly takes 38% of the reads and of the writes",
        targets.flash_sale,
        phases=[hot(0.38, COLD)],
    ),
    Case(
        "hot-zipf",
        "The skew suddenly becomes Zipf 1.5, which gives the first merchant 38%",
        targets.flash_sale,
        phases=[{"zipf": 1.5}],
    ),
    Case(
        "hot-moving",
        "As hot, but it is another merchant every 3 s",
        targets.flash_sale,
        phases=[hot(0.38, COLD + turn) for turn in range(20)],
    ),
    Case(
        "hot-three",
        "Three merchants suddenly take 20% each",
        targets.flash_sale,
        phases=[hot(0.6, COLD, COLD + 1, COLD + 2)],
    ),
    overload(1.4, targets.calm),
    overload(2, targets.overload),
    overload(4, targets.overload),
    Case(
        "packets-read",
        "Only the usual reads, with no limit",
        targets.nothing_fails,
        packets=None,
        load={"writes_per_s": 0},
        tail_s=1,
    ),
    writes_only("packets-write", 1400, targets.cheap_writes),
    writes_only("packets-write-350", 350, targets.nothing_fails),
    writes_only("packets-write-5600", 5600, targets.nothing_fails),
]
CASES = {case.name: case for case in _ALL}
