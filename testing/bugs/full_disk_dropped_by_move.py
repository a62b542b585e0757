"""In a clone-safe cluster, a move puts a member with a full disk out of service for as long as the disk is full.

It read and admitted before the move. After it, one restart stops the shard's writes. The control makes no move.
--default plans the cluster without --clone-safe.
"""

import time

from rig import CONTROL, flag, ip, main, say


def scenario(rig):
    rig.form(flags=[] if flag("default") else ["--clone-safe"])
    rig.give_small_disk(0)
    rig.fill_disk(0)
    rig.load(3000, 2000)
    rig.nodes.append(5)
    rig.must("add", ip(5), "--rack", "f")
    rig.install(5)
    rig.start(5)
    time.sleep(2)
    say("node 0, whose disk is full, is ready:", rig.ready(0))
    if not CONTROL:
        rig.tell("retire", "--node", 4, "--yes", "--wait", 20)
    time.sleep(3)
    say("node 0 is ready:", rig.ready(0))
    rig.put(2, "k", 1, "one")
    rig.tell("status", "--can-stop", 1)
    rig.kill(1)
    rig.start(1)
    reply = rig.ask(2, "PAWL.SET", "k", 2, "two", seconds=12)
    say("node 1 has restarted. A write, tried for 12 s:", reply)
    if reply != "OK":
        say(rig.pawl("status")[1])
        rig.tell("readmit", "--yes")
    return reply != "OK"


main(scenario)
