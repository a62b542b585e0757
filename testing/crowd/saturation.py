"""A load that the links cannot carry and that never ends, and a zone's outage on top of it."""

import contextlib
from collections.abc import Callable, Iterator

import outages
from rig import USUAL_LOAD, Rig
from trial import MainPhase

FACTOR = 3
LOAD = {name: FACTOR * USUAL_LOAD[name] for name in ("reads_per_s", "writes_per_s")}
# A node has forgotten by then how quick its paths were.
BEFORE_S = 20
SECONDS = BEFORE_S + outages.OUTAGE_S + outages.RETURN_S
RAMP = [{"rate_factor": 1 + (FACTOR - 1) * min(1, (at + 1) / BEFORE_S)} for at in range(SECONDS)]


@contextlib.contextmanager
def and_an_outage(
    rig: Rig, own_packets: int | None = None, peers_first: bool = False
) -> Iterator[Callable[[MainPhase], dict[str, float]]]:
    """`own_packets` is what the instances may send in a second, all together."""
    ports = map(rig.nodes.port, rig.nodes.nodes)
    order = rig.network.put_last(ports) if peers_first else contextlib.nullcontext()
    with order, outages.frozen(rig, with_old_disks=True) as outage:

        def act(main: MainPhase) -> dict[str, float]:
            rig.network.limit_instances(own_packets)
            return dict(outage(MainPhase(main.start + BEFORE_S, main.seconds - BEFORE_S)))

        yield act
    rig.network.limit_instances(None)
