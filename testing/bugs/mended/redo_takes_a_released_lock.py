"""A SET NX that its proxy had given up came back in `salvage --redo`, although a DELIFEQ had since said 0.

Only node 4's disk has it, and the first salvage does without that. In the control no disk has it.
"""

import socket

from rig import CONTROL, Client, ip, main, say, until

OTHERS = range(4)


def proxy(*words):
    with socket.create_connection((ip(5), 6379), 10) as sock:
        return Client(sock)(*words)


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    assert until(lambda: proxy("SET", "other", "value") == "OK", 20)
    flushes = [rig.spoil_flushes(node, "delay_enter=600s") for node in OTHERS]
    rig.snapshot("flushed", *rig.nodes)
    assert (reply := proxy("SET", "lock", "mine", "NX")).startswith("UNCERTAIN"), reply
    rig.send_signal(9, *rig.nodes)
    for tracer in flushes:
        tracer.kill()
    rig.power_cut("flushed", *(rig.nodes if CONTROL else OTHERS))
    rig.kill(4)
    rig.must("salvage", "--yes")
    assert until(lambda: proxy("DELIFEQ", "lock", "mine") == 0, 20)
    rig.power_cut()
    rig.must("salvage", "--yes", "--redo")
    say("GET lock ->", found := rig.ask(0, "GET", "lock", seconds=20))
    return found is not None if CONTROL else not str(found).startswith("LOST")


main(scenario)
