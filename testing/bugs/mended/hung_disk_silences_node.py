"""After any change of users, a node whose flushes hung was no longer a witness.

Node 4's flushes hang, and a user is added. Then nodes 0 to 2 restart, and need both of the others. The control adds no user.
"""

import time

from rig import CONTROL, main, say


def scenario(rig):
    # By default, three nodes that restart together would need `pawl readmit`.
    rig.form(flags=["--trust-single-copies"])
    rig.put(0, "key", 1, "one")
    rig.spoil_flushes(4, "delay_enter=600s")
    rig.put(0, "key", 2, "two")
    if not CONTROL:
        rig.must("user", "add", "newcomer", "--role", "reader")
    # Long enough for a silent node's peers to miss it.
    time.sleep(3)
    rig.kill(0, 1, 2)
    rig.start(0, 1, 2)
    has_healed = rig.await_ready(0, 1, 2, seconds=45)
    say(rig.pawl("status")[1])
    if not has_healed:
        return True
    reply = rig.ask(0, "PAWL.GET", "key", seconds=20)
    say("PAWL.GET ->", reply)
    rig.put(0, "key", 3, "three")
    return reply != [2, "two"]


main(scenario)
