"""A contested key's writes all go to its first replica. When that freezes, none at the other nodes may fail or be made twice.

Each write gives the value that it replaced, so together they must form one chain. In the control no node freezes.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Error, main, say


def scenario(rig):
    relays = rig.relay(range(5), range(5))
    rig.form()
    clients = [rig.client(node) for node in 3 * rig.nodes[1:]]
    relays.round_trip = 0.02
    time.sleep(2)
    ends_at = time.monotonic() + 6

    def write(index):
        replaced = {}
        while time.monotonic() < ends_at:
            value = f"{index}.{len(replaced)}"
            replaced[value] = clients[index]("SET", "hot", value, "GET")
        return replaced

    with ThreadPoolExecutor(len(clients)) as pool:
        parts = pool.map(write, range(len(clients)))
        time.sleep(3)
        rig.send_signal(0 if CONTROL else 19, 0)
        replaced = {value: old for part in parts for value, old in part.items()}
    errors = collections.Counter(it.split()[0] for it in replaced.values() if isinstance(it, Error))
    total, value = len(replaced), rig.ask(1, "GET", "hot", seconds=5)
    while value in replaced:
        value = replaced.pop(value)
    say(f"{total} writes, errors {dict(errors)}, and {len(replaced)} outside the chain")
    return bool(errors or replaced) or value is not None


main(scenario)
