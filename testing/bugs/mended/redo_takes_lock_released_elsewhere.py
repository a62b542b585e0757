"""A SET NX that its proxy gave up came back in `salvage --redo`, over a later acknowledged write, if that went through
another process than the SET NX did.

Only node 4's disk has the SET NX, and the first salvage does without that. --via=restart (default) restarts the proxy in
the power cut, --via=other uses a second proxy, and --via=node a node. The control keeps the one proxy.
"""

import socket

from rig import CONTROL, Client, ip, main, option, say, until

OTHERS, VIA = range(4), "same" if CONTROL else option("via", "restart")


def proxy(machine, *words):
    with socket.create_connection((ip(machine), 6379), 10) as sock:
        return Client(sock)(*words)


def scenario(rig):
    rig.form()
    rig.remote_proxy(6, 6379)
    rig.remote_proxy(5, 6379)
    first = rig.others[-1]
    assert until(lambda: proxy(5, "SET", "other", "value") == "OK", 20)
    flushes = [rig.spoil_flushes(node, "delay_enter=600s") for node in OTHERS]
    rig.snapshot("flushed", *rig.nodes)
    assert (reply := proxy(5, "SET", "lock", "mine", "NX")).startswith("UNCERTAIN"), reply
    rig.send_signal(9, *rig.nodes)
    for tracer in flushes:
        tracer.kill()
    rig.power_cut("flushed", *OTHERS)
    if VIA == "restart":
        first.kill()
        first.wait()
        rig.remote_proxy(5, 6379)
    rig.kill(4)
    rig.must("salvage", "--yes")
    release = ("DELIFEQ", "lock", "mine")
    assert until(lambda: (rig.ask(0, *release) if VIA == "node" else proxy(5 + (VIA == "other"), *release)) == 0, 20)
    rig.power_cut()
    rig.must("salvage", "--yes", "--redo")
    say("GET lock ->", found := rig.ask(0, "GET", "lock", seconds=20))
    return not str(found).startswith("LOST")


main(scenario)
