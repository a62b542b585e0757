"""A proxy's write that has no rival must get its true answer, though its node stops or falls silent.

The nodes restart in turn, as in the runbook, and then the one that coordinates is cut off. The control has no fault.
"""

import itertools
import signal
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Client, Error, ip, main, say, until

PROXY, PORT, WRITERS = 9, 6379, 16
# Each reply shows that the write took effect once.
STEPS = [(("SETNX", "a"), 1), (("SET", "b"), "OK"), (("DEL",), 1), (("HSET", "field", "c"), 1)]


def write(name, is_done):
    client, tally = Client(socket.create_connection((ip(PROXY), PORT), 30)), Counter()
    for number in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
        for (verb, *rest), expected in STEPS:
            reply = client(verb, f"key{name}:{number}", *rest)
            tally["right" if reply == expected else reply.split()[0] if isinstance(reply, Error) else "wrong"] += 1
            if reply != expected:
                time.sleep(0.05)
                break
    return tally


def lose_nodes(rig):
    for node in rig.nodes:
        time.sleep(1)
        assert until(lambda node=node: rig.pawl("status", "--can-stop", node)[0] == 0, 30)
        if not CONTROL:
            rig.kill(node, how=signal.SIGTERM)
            rig.start(node)
        assert rig.await_ready(node, seconds=30)
    time.sleep(1)
    if not CONTROL:
        rig.cut([0], [1, 2, 3, 4, PROXY])
    time.sleep(2.5)


def scenario(rig):
    rig.form()
    rig.remote_proxy(PROXY, PORT)
    is_done = threading.Event()
    with ThreadPoolExecutor(WRITERS) as pool:
        tallies = pool.map(write, range(WRITERS), [is_done] * WRITERS)
        try:
            lose_nodes(rig)
        finally:
            is_done.set()
    tally = sum(tallies, Counter())
    say(dict(tally))
    assert tally["right"] > tally["TRYAGAIN"]
    return bool(set(tally) - {"right", "TRYAGAIN"})


main(scenario)
