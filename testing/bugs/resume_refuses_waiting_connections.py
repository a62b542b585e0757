"""A connection that is made while the cluster waits for `pawl resume` has its first write after it refused, however late that comes.

In the control the connection is made after the resume.
"""

import time

from rig import CONTROL, main, say


def scenario(rig):
    rig.form()
    rig.must("stop")
    rig.kill(*rig.nodes)
    rig.start(*rig.nodes)
    rig.await_listening(*rig.nodes)
    client = rig.client(0)
    time.sleep(2)
    rig.must("resume")
    assert rig.await_ready(*rig.nodes)
    if CONTROL:
        client = rig.client(0)
    time.sleep(2)
    rig.put(1, "other", 1, "value")
    reply = client("PAWL.SET", "key", 1, "value")
    say("the first write gets", reply)
    return reply != "OK"


main(scenario)
