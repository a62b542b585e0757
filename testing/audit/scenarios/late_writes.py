"""A proxy gives writes up while they are held on their way. The judge forbids them to replace later ones."""

import time

from client import Request
from host import Host, wait_until
from network import HELD
from trial import LOADED_PROXIES, QUIET_PROXY, Trial, scenario

# The write that is held, the later one, and the read.
CASES = [
    ("SET", "SET", "GET"),
    ("SET", "DEL", "GET"),
    ("DEL", "SET", "GET"),
    ("SET XX", "SET", "GET"),
    ("SET NX", "DELIFEQ", "GET"),
    ("HSET", "HSET", "HGETALL"),
    ("HSET", "HDEL", "HGETALL"),
]


@scenario("A write that a proxy has given up replaces no later one", "w4 racks", leased=True)
def given_up_write(trial: Trial, host: Host) -> None:
    """A proxy's writes are held until it says UNCERTAIN and another has written. The second time, a node has just restarted."""
    host.start_proxy(QUIET_PROXY)
    for restarts in range(2):
        keys = [trial.key(f"late{restarts}.{number}", "held") for number in range(len(CASES))]
        held, later, reads = (
            [request(case[step], key, name) for case, key in zip(CASES, keys, strict=True)]
            for step, name in enumerate(["pheld", "plater", ""])
        )
        trial.require(wait_until(lambda: trial.recorder.answers([QUIET_PROXY]), 10), "a proxy joins")
        trial.send(QUIET_PROXY, *reads, *(Request("SET", [f"{key}-beside"], 0, "pwarm") for key in keys))
        host.restart(trial.pick(restarts))
        trial.require(wait_until(lambda: all(map(host.ready, host.nodes)), 30), "every node serves")
        host.network.set([QUIET_PROXY], host.nodes, HELD)
        trial.expect(not any(op.answered for op in trial.send(QUIET_PROXY, *held)), "a write that is held is not answered")
        trial.expect(all(op.answered for op in trial.send(LOADED_PROXIES[0], *later)), "the later writes are answered")
        trial.heal()
        time.sleep(1)
        trial.expect(all(op.answered for op in trial.send(LOADED_PROXIES[0], *reads)), "their registers can be read")


def request(command: str, key: str, name: str) -> Request:
    return Request(command, [key], 0, name if "SET" in command else None, 0, "pheld" if command == "DELIFEQ" else None)
