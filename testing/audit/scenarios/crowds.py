"""Many connections read one register through one proxy, which lets their reads share rounds."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from client import Client, Request
from recorder import Workload
from trial import QUIET_PROXY, scenario

READERS = 48
DELAY = 0.05  # Several writes fit into this, so a read that joined a round too late would return an old value.


@scenario("Many reads of one key through one proxy see each rotation in time", "w4 w3 zones", leased=True)
def hot_key(trial, host):
    """The writes go straight to a node. Some or all of the proxy's links are slow, in one direction or the other."""
    host.start_proxy(QUIET_PROXY)
    for family in ("versioned", "kept"):
        key, done = trial.key("crowd", family), threading.Event()
        with ThreadPoolExecutor(READERS + 1) as pool:
            writer = pool.submit(rotate, trial, key, done)
            readers = [pool.submit(read, trial, key, done, number) for number in range(READERS)]
            try:
                for count in (0, 1, len(host.nodes) - 1, len(host.nodes)):
                    for ends in ((slow := trial.pick(count), [QUIET_PROXY]), ([QUIET_PROXY], slow)):
                        host.slow(*ends, DELAY)
                        time.sleep(1.5)
                        host.mend_links()
            finally:
                done.set()
        writer.result()
        seen = set().union(*(reader.result() for reader in readers))
        trial.expect(len(seen) >= 20, f"the crowd sees many rotations, but it saw {len(seen)}")
    trial.heal()


def rotate(trial, key, done):
    with closing(Client(trial.folder, "rotator", 0)) as client:
        workload = Workload(client)
        while not done.is_set():
            client.send(workload.write(key))


def read(trial, key, done, number):
    seen = set()
    with closing(Client(trial.folder, f"crowd{number}", QUIET_PROXY)) as client:
        while not done.wait(random.uniform(0, DELAY)):  # So that reads begin at every point of a round.
            seen.update(op.seen for op in client.send(Request("GET", [key])))
    return seen
