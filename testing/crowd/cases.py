"""What each case does, and which target judges it."""

import contextlib
from dataclasses import dataclass, field
from functools import partial
from typing import Callable

import deploys
import logins
import outages
import saturation
import shortages
import size
import targets
from trial import under_load


@dataclass(frozen=True)
class Case:
    name: str
    description: str
    target: Callable
    # A second, for each node. With None they are only counted.
    packets: int | None = size.packets(6000)
    # How many the load's connections are spread over.
    proxies: int = size.PROXIES
    # If there are any, the load goes through so many instances of the library instead.
    instances: int = 0
    # Changes to the usual load, for the whole case. See testing/workloads/customer.toml.
    load: dict = field(default_factory=dict)
    # Changes to it for the main phase. If there are several, they take turns of `turn_s`.
    phases: tuple = ()
    turn_s: int = 3
    tail_s: int = 3
    # The main phase lasts at least so long, whatever --seconds says.
    least_s: int = 0
    # Given the rig, this context prepares, and yields a function. That is called with the
    # `MainPhase` as the lead-in begins, does what is to happen, and returns what it found.
    event: Callable = lambda _: contextlib.nullcontext(lambda _: {})
    # Proxies whose requests are also counted apart from the others'.
    apart: range = range(0)
    procedure: Callable = under_load


def hot(share, *merchants):
    return {"hot_share": share, "hot_merchants": merchants}


def overload(factor, target):
    description = f"{factor} times the usual load, with a sudden start and end"
    return Case(f"load-{factor}", description, target, phases=[{"rate_factor": factor}], tail_s=12)


def shortage(name: str, *groups: str) -> Case:
    description = f"The {' and the '.join(groups)} have half the cores that they need"
    event = partial(shortages.half_the_cores, groups=groups)
    return Case(name, description, targets.shortage, event=event, tail_s=12)


def writes_only(name, rate, target):
    load = {"reads_per_s": 0, "writes_per_s": rate}
    description = f"Only {rate:,} writes a second, with no limit"
    return Case(name, description, target, packets=None, load=load, tail_s=1)


def outage(name, description, event):
    least_s = outages.OUTAGE_S + outages.RETURN_S
    packets = size.packets(8000)
    return Case(name, description, targets.outage, packets=packets, least_s=least_s, event=event)


def deploy(name, description, target, during_moves):
    event = partial(deploys.restarts, during_moves=during_moves)
    return Case(name, description, target, least_s=20, event=event, apart=deploys.FIFTH)


def saturated(name, description, event, load=saturation.LOAD, **more):
    more |= {"proxies": 0, "instances": size.INSTANCES, "least_s": saturation.SECONDS}
    return Case(name, description, targets.saturation, event=event, load=load, tail_s=0, **more)


# Merchants from here on are usually idle, so all of a hot one's traffic is new.
COLD = 50_000

_ALL = [
    Case("usual", "15,000 requests a second, with 6,000 packets for each node", targets.calm),
    Case("unlimited", "The usual load, with no limit on packets", targets.calm, packets=None),
    Case(
        "few-proxies",
        "60,000 requests a second through 8 busy proxies, with no limit on packets",
        targets.calm,
        packets=None,
        proxies=8,
        load={"reads_per_s": 57_144, "writes_per_s": 2_856},
    ),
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
    overload(10, targets.overload),
    shortage("cores-nodes", "nodes"),
    shortage("cores-proxies", "proxies"),
    shortage("cores-both", "nodes", "proxies"),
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
    outage(
        "zone-frozen",
        "A zone freezes for 10 s, and restarts on old copies of its disks",
        partial(outages.frozen, with_old_disks=True),
    ),
    outage(
        "zone-empty",
        "A zone freezes for 10 s, and restarts on empty disks",
        partial(outages.frozen, with_old_disks=False),
    ),
    outage("zone-silent", "All of a zone's packets are lost for 10 s", outages.silent),
    outage("zone-cut", "A zone is cut off from the other zones for 10 s", outages.cut),
    outage(
        "node-slow",
        "One node has a quarter of its packets, until 15 s before the end",
        partial(outages.slow, packets=size.packets(8000)),
    ),
    outage("node-flapping", "One node loses its packets in every other second", outages.flapping),
    saturated(
        "saturated",
        "Instances with covers send too much from the start, and then a zone fails and returns",
        saturation.and_an_outage,
    ),
    saturated(
        "saturated-slowly",
        "As saturated, but the load grows from the usual until the zone fails",
        saturation.and_an_outage,
        load={},
        phases=saturation.RAMP,
        turn_s=1,
    ),
    saturated(
        "saturated-replies",
        "As saturated, but packets to peers go ahead of those to clients",
        partial(saturation.and_an_outage, peers_first=True),
    ),
    saturated(
        "saturated-clients",
        "As saturated, but it is the instances' own link that is full",
        partial(saturation.and_an_outage, own_packets=size.packets(6000) * size.NODES),
        packets=None,
    ),
    Case("move", "Shards move to a new node", targets.calm, event=deploys.move),
    deploy(
        "deploy",
        "A fifth of the proxies restart at once, and later all of them",
        targets.deploy,
        during_moves=False,
    ),
    deploy(
        "deploy-moving",
        "As deploy, while shards move to a new node",
        targets.deploy_during_moves,
        during_moves=True,
    ),
    Case(
        "login",
        "What a new client costs the nodes, with no limit",
        targets.cheap_logins,
        packets=None,
        # The packets of writes vary from run to run by a third of what the logins cost.
        load={"writes_per_s": 0},
        tail_s=0,
        procedure=logins.cost_of_new_clients,
    ),
]
CASES = {case.name: case for case in _ALL}
