"""A node goes on ignoring a peer's replies to its writes after that peer has restarted, if one FIN came late.

Node 0 is restarted by the runbook, and the FIN of its old process is lost for --late seconds on the way to node 4.
A client writes at node 0 once it is back. Ten seconds later all is well, --can-stop allows node 1, and it is stopped.
Four of five serve, so node 4 must still write. In the control no packet is lost.
"""

import signal
import time
from collections import Counter

from rig import CONTROL, ip, main, option, say, until


def writes(client, seconds):
    replies, end = Counter(), time.monotonic() + seconds
    while time.monotonic() < end:
        replies[client("SET", f"key{time.monotonic()}", "value")[:60]] += 1
        time.sleep(0.02)
    return dict(replies)


def scenario(rig):
    rig.form()
    client = rig.client(4)
    say("before:", writes(client, 1))
    assert until(lambda: rig.pawl("status", "--can-stop=0")[0] == 0, 30)
    if not CONTROL:
        rig.rule(f"ip saddr {ip(0)} ip daddr {ip(4)} tcp flags & (fin|rst) != 0 drop")
    began = time.monotonic()
    rig.kill(0, how=signal.SIGTERM)
    rig.start(0)
    say("at node 0:", rig.ask(0, "SET", "other", "value", seconds=10))
    time.sleep(max(0, began + option("late", 0.15) - time.monotonic()))
    rig.mend()
    say(f"no packet is lost after {time.monotonic() - began:.2f} s")
    assert until(lambda: rig.ready(0, "/readyz/disk"), 30)
    say("all five up:", writes(client, option("rest", 10)))
    assert rig.tell("status", "--can-stop=1") == 0
    rig.kill(1, how=signal.SIGTERM)
    say("node 1 is off. At node 4:", replies := writes(client, option("seconds", 12)))
    say("at node 3:", writes(rig.client(3), 1))
    return set(replies) != {"OK"}


main(scenario)
