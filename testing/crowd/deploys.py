"""A fifth of the proxies restart as the main phase begins, and all half-way through it."""

import contextlib
from statistics import median

import size
from meter import sleep_until
from servers import TIED

FIFTH = range(size.PROXIES // 5)
# A rebalance begins this long before the restarts.
HEAD_START_S = 2


@contextlib.contextmanager
def restarts(rig, during_moves):
    """See `Case.event`."""
    proxies = rig.proxies

    def wave(main, second, which, release):
        if during_moves:
            sleep_until(main.start + second - HEAD_START_S)
            _keep_moving(rig)
        sleep_until(main.start + second)
        found = {"second": second, "proxies": len(which), "shards_were_moving": _is_moving(rig)}
        proxies.kill(*which)
        release()
        times = proxies.seconds_to_serve(which)
        return found | {"median_s": median(times), "slowest_s": max(times)}

    def act(main):
        first = wave(main, 0, FIFTH, release_fifth)
        return {"waves": [first, wave(main, main.seconds // 2, proxies.nodes, release_all)]}

    with proxies.held(FIFTH) as release_fifth, proxies.held(proxies.nodes) as release_all:
        yield act
    _end_rebalance(rig)


@contextlib.contextmanager
def move(rig):
    """Only the rebalance."""

    def act(main):
        sleep_until(main.start)
        _keep_moving(rig)
        moving_s = 0
        while moving_s < main.seconds and _is_moving(rig):
            moving_s += 1
            sleep_until(main.start + moving_s)
        return {"moving_s": moving_s}

    yield act
    _end_rebalance(rig)


def _keep_moving(rig):
    """Adds a node and rebalances, unless the last rebalance is still under way."""
    if not _is_moving(rig):
        _end_rebalance(rig)
        rig.nodes.add()
        command = [*TIED, rig.nodes.binary, "rebalance", "--dir", rig.nodes.dir, "--yes"]
        rig.nodes.launch("rebalance", command, None)


def _is_moving(rig):
    rebalance = rig.nodes.processes.get("rebalance")
    return rebalance is not None and rebalance.poll() is None


def _end_rebalance(rig):
    if rebalance := rig.nodes.processes.get("rebalance"):
        if rebalance.poll():
            raise RuntimeError("the rebalance failed, and rebalance.log says why")
        rig.nodes.kill("rebalance")
