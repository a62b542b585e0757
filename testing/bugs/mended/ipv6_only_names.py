"""The nodes' names have only IPv6 addresses, but for one that has only IPv4, and one whose IPv4 address has no route.

The operator, the nodes and the library must reach every node. In the control every name has only IPv4.
"""

from rig import CONTROL, PAWL, main, say, sh, until

name = "node{}.pawl.test".format


def can_write(rig, node):
    return rig.pawl("set", "key", "value", "--address", f"{name(node)}:{7000 + 3 * node}")[0] == 0


def scenario(rig):
    addresses = ["127.0.0.2"] * 5 if CONTROL else ["127.0.0.2", "::1", "::1", "::1", "::1"]
    names = "".join(f"{address} {name(node)}\n" for node, address in enumerate(addresses))
    # This mount is seen by the script's own processes alone, and their network has no route out.
    (rig.root / "names").write_text(names + f"10.9.4.2 {name(4)}\n" * (not CONTROL))
    sh("mount", "--bind", rig.root / "names", "/etc/hosts")
    (rig.root / "hosts").write_text("".join(f"{name(node)}\n" for node in range(5)))
    rig.must("plan", "--hosts", rig.root / "hosts", "--shards", 1)
    for node in range(5):
        rig.running[node] = rig.spawn(f"node-{node}", [PAWL, "node", "--dir", rig.dir / f"node-{node}"])

    if rig.tell("init", "--wait", 20):
        return True
    served = [until(lambda it=it: can_write(rig, it), 20) for it in range(5)]
    ready = [until(lambda it=it: rig.http(f"{name(it)}:{7002 + 3 * it}", "/readyz"), 20) for it in range(5)]
    is_linked = until(lambda: all(it["reachable"] and not it["cannot_reach"] for it in rig.status()["nodes"]), 20)
    say("writes:", served, "; ready:", ready, "; every link is up:", is_linked)
    return not all([*served, *ready, is_linked])


main(scenario)
