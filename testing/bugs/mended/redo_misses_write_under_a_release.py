"""`salvage --redo` missed a lost SET, once a write that changed nothing had taken back an UNCERTAIN one of its proxy.

The proxy gives up a write of the key in the power cut. After the mistaken salvage, its DELIFEQ says 0.
In the control it only reads.
"""

import socket

from rig import CONTROL, Client, ip, main, say, until


def proxy(*words):
    with socket.create_connection((ip(5), 6379), 10) as sock:
        return Client(sock)(*words)


def scenario(rig):
    rig.form()
    rig.remote_proxy(5, 6379)
    assert until(lambda: proxy("SET", "key", "retired") == "OK", 20)
    rig.snapshot("wrong", *rig.nodes)
    assert until(lambda: proxy("SET", "key", "current") == "OK", 20)
    flushes = [rig.spoil_flushes(node, "delay_enter=600s") for node in range(4)]
    rig.snapshot("right", 3, 4)
    assert (reply := proxy("SET", "key", "given up", "XX")).startswith("UNCERTAIN"), reply
    rig.send_signal(9, *rig.nodes)
    for tracer in flushes:
        tracer.kill()
    rig.power_cut("wrong", *rig.nodes)
    rig.must("salvage", "--yes")
    assert until(lambda: proxy("GET", "key") == "retired", 20)
    assert CONTROL or until(lambda: proxy("DELIFEQ", "key", "given up") == 0, 20)
    rig.power_cut("right", 3, 4)
    rig.must("salvage", "--yes", "--redo")
    say("GET key ->", found := rig.ask(0, "GET", "key", seconds=20))
    return not str(found).startswith("LOST") or rig.import_history(2, "key") != ["current"]


main(scenario)
