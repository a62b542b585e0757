"""`pawl reset` fenced a shard that it could not open again, since it counted second copies that were not admitted and obeyed no order.

The shard was answering reads until then. In the control the first copies are killed, so it is a restart.
"""

from rig import CONTROL, ip, main, say, sh, until

TWICE = [0, 1]


def scenario(rig):
    rig.form(racks="abcdefgh", notaries=True)
    rig.put(2, "key", 1, "one")
    rig.kill(*TWICE * CONTROL)
    rig.clone(*TWICE, callers=[*rig.nodes, 100, 101])
    sh("nft", "add chain ip clones output { type nat hook output priority -100; }")
    for node in TWICE:
        calls = f"ip daddr {ip(node)} tcp dport {7001 + 3 * node}"
        sh("nft", f"add rule ip clones output {calls} dnat to {ip(100 + node)}")
        rig.rule(f"{calls} reject with tcp reset")
    rig.await_clones(*TWICE, seconds=8)
    assert rig.ask(2, "GET", "key", seconds=10) == "one"
    reset = rig.begin("reset", "--yes", "--version=1", "other", "value")
    until(lambda: reset.poll() is not None, 20)
    say(f"the reset's exit code is {reset.poll()}, and a read gives", reply := rig.ask(2, "GET", "key", seconds=3))
    return reply != "one"


main(scenario)
