"""A proxy's DEL got TRYAGAIN, "nothing was written". It later replaced the record of another user's acknowledged DEL.

PAWL.INFO then named the wrong user. The DEL waits in a paused node. In the control the proxy sends a SET instead.
"""

import time

from rig import CONTROL, main, say, until


def scenario(rig):
    rig.form()
    rig.must("user", "add", "innocent", "--role", "writer")
    on = rig.machine(20)
    proxy = rig.proxy("proxy", "--user=innocent", on=on)[1]
    assert until(lambda: proxy("SET", "warm", "up") == "OK", 10)
    writer = rig.client(1)
    assert writer("SET", "key", "value") == "OK"
    assert proxy("SET", "warm", "up") == "OK"
    rig.cut([20], [1, 2, 3, 4])
    rig.pause(0)
    reply = proxy("SET", "key", "held") if CONTROL else proxy("DEL", "key")
    say("the proxy:", reply)
    assert writer("DEL", "key") == 1
    before = writer("PAWL.INFO", "key")
    rig.wake(0)
    time.sleep(2)
    after = writer("PAWL.INFO", "key")
    say("after the writer's DEL:", before)
    say("after the node woke:  ", after)
    return after != before


main(scenario)
