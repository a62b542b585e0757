"""A `SET NX` that ended UNCERTAIN takes the lock after its repeat with GET had shown another owner.

Node 0 can send no large packet for a while. The holder's release and a rival's
`SET NX` are both UNCERTAIN there. The rival settles that as docs/commands.md says, at another node.
In the control the clients use proxies.
"""

import time

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form()
    holder, rival, other = [rig.proxy(it)[1] if CONTROL else rig.client(0) for it in "abc"]
    for it in (holder, rival, other):
        it("SET", "warm", "up", "GET")
    mine = "rival".ljust(3000, ".")
    assert holder("SET", "lock", "holder", "NX") == "OK"
    rig.pause(0)
    other.send("SET", "lock", "other", "NX")
    time.sleep(0.005)
    holder.send("DELIFEQ", "lock", "holder")
    time.sleep(0.005)
    rival.send("SET", "lock", mine, "NX")
    rig.rule(f"ip saddr {ip(0)} ip length > 1400 drop")
    rig.wake(0)
    say("a third client's SET NX:", other.reply())
    say("the holder's DELIFEQ:", holder.reply())
    say("the rival's SET NX:", rival.reply())
    settled = rig.ask(2, "SET", "lock", mine, "NX", "GET", seconds=5)
    say("its repeat with GET, at node 2:", settled and settled[:10])
    rig.mend()
    until(lambda: rig.ask(2, "GET", "lock") == mine, 25, 0.5)
    last = rig.ask(2, "GET", "lock")
    say("in the end the lock has", last and last[:10])
    return settled == "holder" and last == mine


main(scenario)
