"""With majorities and one shard still stopped, `resume` begins a generation among second copies, and asks nothing.
The salvage that it advises then no longer said that no node may run twice, and the first copies served a retired value.

In the control the operator goes straight to the salvage, whose report has that assumption.
"""

from rig import CONTROL, ip, main, say, sh


def scenario(rig):
    (rig.root / "placement").write_text(str([[0, 1, 2, 3, 4], [2, 3, 4, 5, 6]]))
    rig.form(racks="abcdefg", shards=2, flags=["--placement", rig.root / "placement", "--notaries=0"])
    rig.must("stop")
    rig.kill(*rig.nodes)
    first = [0, 1, 2, 3, 4]
    rig.start(*first)
    rig.await_listening(*first)
    assert rig.tell("resume", "--wait=1") != 0
    rig.put(0, "b", 1, "retired")  # In shard 0, which serves.
    reader = rig.client(0)
    port = reader.sock.getsockname()[1]

    # From now on, the operator, new clients and nodes 5 and 6 reach second copies of the first five.
    rig.cut(first, [5, 6, *(100 + it for it in first)])
    rig.clone(*first, callers=[5, 6, *(100 + it for it in first)])
    sh("nft", "add chain ip clones output { type nat hook output priority -100; }")
    for node in first:
        sh("nft", f"add rule ip clones output ip daddr {ip(node)} tcp sport != {port} dnat to {ip(100 + node)}")
    rig.start(5, 6)
    rig.await_listening(*rig.nodes)
    if not CONTROL:
        rig.tell("resume")
    code, report = rig.pawl("salvage", "--dry-run")
    say(report)
    if code != 0 or "running twice" in report or "other copy" in report:
        return False
    rig.must("salvage", "--yes")
    rig.put(0, "b", 2, "current")
    say("the first copies read", found := reader("GET", "b"))
    return found == "retired"


main(scenario)
