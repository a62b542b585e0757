"""Idle links between nodes that a firewall has forgotten were found only by the requests that they then failed, one link after another.

The cluster is quiet. At one instant the router forgets the connections that have been idle for 4 s, and from then on drops their
packets. New connections pass, and so does the heartbeat. 12 s later a client writes and reads at each node.
With --reset the operator resets a register instead, and the script times its shard's outage. In the control nothing is forgotten.
"""

import re
import time

from rig import CONTROL, flag, main, say, sh


def forget_idle_links(rig):
    for node in rig.nodes:
        sockets = sh(*rig.machine(node), "ss", "-Htni", "state", "established")
        for own, port, peer, far, rest in re.findall(r"(10\.9\.\d+\.2):(\d+)\s+(10\.9\.\d+\.2):(\d+)\s+(.*)", sockets):
            if (idle := re.search(r"lastsnd:(\d+)", rest)) and int(idle[1]) > 4000:
                rig.rule(f"ip saddr {own} tcp sport {port} ip daddr {peer} tcp dport {far} drop")


def scenario(rig):
    rig.form(shards=3)
    for node in rig.nodes:
        for index in range(10):
            rig.put(node, f"k{node}{index}", 1, "one")
            rig.ask(node, "GET", f"k{node}{index}")
    for key in "abc":  # So that the links for copying have been opened, as any recovery or catch-up does.
        rig.must("reset", key, "x", "--version", 1, "--yes")
    time.sleep(8)
    if not CONTROL:
        forget_idle_links(rig)
    time.sleep(12)
    assert rig.tell("status") == 0 and all(map(rig.ready, rig.nodes))

    if flag("reset"):
        began = time.monotonic()
        rig.must("reset", "a", "y", "--version", 1, "--yes")
        say(f"the reset held its shard for {(took := time.monotonic() - began):.1f} s")
        return took > 10
    failed = 0
    for node in rig.nodes:
        for words in (("PAWL.SET", "z", node + 1, "v"), ("GET", "z")):
            began, first = time.monotonic(), rig.ask(node, *words)
            if first.startswith(("TRYAGAIN", "UNCERTAIN")):
                failed += 1
                last = rig.ask(node, *words, seconds=15)
                say(f"node {node}: {words[0]} got {first.split()[0]}, and {last!r} after {time.monotonic() - began:.1f} s")
    return failed > 0


main(scenario)
