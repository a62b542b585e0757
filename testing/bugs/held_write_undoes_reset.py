"""A write that the network holds undoes a reset, if the proxy has nothing to date its connection by.

That is so if the write is held with the end of the handshake, or if the proxy has never touched the shard.
In the control the client reads the register before it writes, which leaves out both.
"""

import socket
import time

from rig import CONTROL, Client, ip, main, say, sh, until

PROXY = 9
# An idle proxy probes the first shard, and these keys are in the last.
KEY = "{a}:key"


def start_proxy(rig, port):
    rig.begin("proxy", "--listen", f"0.0.0.0:{port}", "--allow-remote", on=rig.machine(PROXY))
    assert until(lambda: f":{port} " in sh(*rig.machine(PROXY), "ss", "-ltn"), 30), rig.log("proxy")


def connect(port, key=None):
    client = Client(socket.create_connection((ip(PROXY), port), 60))
    if key:
        assert until(lambda: client("PAWL.GET", key) == [7, "seven"], 30)
    return client


def hold(rig, port):
    """All but a SYN is dropped where it arrives, so that the client's kernel sends it again later."""
    rule = f"tcp dport {port} tcp flags & syn == 0 drop"
    table = f"table ip held {{\nchain input {{ type filter hook input priority 0; {rule}; }}\n}}\n"
    sh(*rig.machine(PROXY), "nft", "-f", "-", input=table)


def with_the_handshake(rig, port, key):
    connect(port, key).close()
    hold(rig, port)
    return connect(port)


def at_an_untouched_shard(rig, port, key):
    client = connect(port)
    assert until(lambda: client("PING") == "PONG", 30)
    hold(rig, port)
    return client


def after_a_read(rig, port, key):
    client = connect(port, key)
    hold(rig, port)
    return client


def undoes_reset(rig, way):
    port = 6379 + len(rig.others)
    key = f"{KEY}{port}"
    rig.put(1, key, 7, "seven")
    start_proxy(rig, port)
    client = way(rig, port, key)
    client.send("PAWL.SET", key, 900, "mistake")
    time.sleep(3)  # The client gives up, and sends the write elsewhere.
    rig.put(1, key, 900, "mistake")
    rig.must("reset", "--yes", "--version=8", key, "eight")
    rig.put(1, key, 9, "nine")
    sh(*rig.machine(PROXY), "nft", "delete", "table", "ip", "held")
    reply, final = client.reply(), rig.ask(2, "PAWL.GET", key, seconds=20)
    say(f"{way.__name__}: the held write got {reply!r}, and the register holds {final}")
    assert isinstance(final, list), final
    return final == [900, "mistake"]


def scenario(rig):
    rig.form(shards=4)
    ways = [after_a_read] if CONTROL else [with_the_handshake, at_an_untouched_shard]
    # A proxy that has just stalled refuses every write, so each way has three tries.
    shown = [any(undoes_reset(rig, way) for _ in range(3)) for way in ways]
    assert all(shown) or not any(shown), "only one of the ways shows it"
    return all(shown)


main(scenario)
