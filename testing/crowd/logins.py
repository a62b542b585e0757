"""What the nodes spend on taking on a new client."""

import time
from statistics import mean

from meter import Meter
from trial import under_load


def cost_of_new_clients(rig, case, _):
    """Counts what the nodes spend on a new crowd, less what they would have spent without one.

    A client may put off some of its work until it needs a node. So the same short load is sent
    three times, and what the first costs more than the others is counted too.
    """
    proxies = rig.proxies
    proxies.kill(*proxies.nodes)
    time.sleep(2)
    idle = _spent(rig, lambda: time.sleep(3))

    def start():
        # A few at a time, since this is to count the work and not what a stampede adds to it.
        for first in proxies.nodes[::20]:
            few = proxies.nodes[first : first + 20]
            with proxies.held(few) as release:
                release()
            proxies.seconds_to_serve(few)
        time.sleep(2)

    results = []
    starting = _spent(rig, start)
    first, *later = (
        _spent(rig, lambda: results.append(under_load(rig, case, 2, "--seed", 1))) for _ in range(3)
    )

    def each(spent, name):
        return (spent[name] - idle[name] / idle["s"] * spent["s"]) / len(proxies.nodes)

    found = {"at_start": {}, "after_warm_up": {}, "noise": {}}
    for name in "packets", "cpu_ms":
        established = [each(spent, name) for spent in later]
        found["at_start"][name] = each(starting, name)
        found["after_warm_up"][name] = each(starting, name) + each(first, name) - mean(established)
        found["noise"][name] = max(established) - min(established)
    return results[0] | {"event": found}


def _spent(rig, action):
    meter, began = Meter(rig), time.monotonic()
    action()
    reading = meter.take()
    return {
        "s": time.monotonic() - began,
        "packets": sum(reading["packets"]),
        "cpu_ms": sum(reading["node_cpu_s"]) * 1000,
    }
