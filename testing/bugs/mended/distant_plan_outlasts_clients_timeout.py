"""A write must not replace a later one after its client has waited for the manual's 3 s and closed its connection.

In a plan with --round-trip-ms, a proxy works on a write for longer than that. Here a proxy on another machine is cut off just as it
has read a SET, so it does not see the close. It reaches the nodes again before it reaches the client, or with `--together` at the
same moment. The control has the same faults in a plan with no round trip.

The client waits for as many more round trips as docs/clients.md says.
"""

import re
import socket
import time
from pathlib import Path

from rig import CONTROL, Client, Error, flag, ip, main, option, say, until

PROXY = 50


def scenario(rig):
    round_trip = 0 if CONTROL else option("round-trip", 200)
    manual = (Path(__file__).resolve().parents[3] / "docs/clients.md").read_text()
    advice = re.search(r"`--round-trip-ms`, add (\d+) times", manual)
    timeout = 3 + (int(advice[1]) if advice else 0) * round_trip / 1000
    rig.form(flags=["--round-trip-ms", round_trip] if round_trip else [])
    rig.remote_proxy(PROXY, 6379)
    client = Client(socket.create_connection((ip(PROXY), 6379), timeout))
    assert until(lambda: client("SET", "key", "first") == "OK", 20)
    from_client = f"ip daddr {ip(PROXY)} tcp dport 6379 drop", f"ip saddr {ip(PROXY)} tcp sport 6379 drop"

    rig.cut([PROXY], rig.nodes)
    client.send("SET", "key", "old")
    time.sleep(0.1)
    rig.rule(*from_client)
    say("SET key old:", reply := client.reply())
    assert isinstance(reply, Error)
    client.close()
    assert until(lambda: rig.ask(1, "SET", "key", "new") == "OK", 20) and rig.ask(2, "GET", "key", seconds=5) == "new"
    say("the client has closed, written new at a node, and read that back")
    time.sleep(option("after", 0.0))
    rig.mend(*[] if flag("together") else from_client)
    time.sleep(6)
    say("the key now holds", now := rig.ask(2, "GET", "key", seconds=5))
    return now == "old"


main(scenario, 100)
