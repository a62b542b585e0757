"""At a proxy, a SET that has waited 5 s behind failed DELs of two keys is run, and replaces a later acknowledged write.

The proxy is cut off from the nodes for 4.5 s. Its client shares one connection, as ioredis and the redis crate's
multiplexed connection do, and gives the SET up after 3 s. In the control each DEL has one key. With --close the
client also hangs up.
"""

import socket
import time

from rig import CONTROL, Client, flag, ip, main, say, until

PROXY = 20


def scenario(rig):
    rig.form()
    rig.remote_proxy(PROXY, 6000)
    client = Client(socket.create_connection((ip(PROXY), 6000), 15))
    assert until(lambda: client("SET", "key", "first") == "OK", 10)
    time.sleep(1)
    rig.cut([PROXY], rig.nodes)
    deletes = [("DEL", f"a{it}", *[f"b{it}"] * (not CONTROL)) for it in range(4)]
    began = time.monotonic()
    # The GET keeps the control's SET waiting too, since commands on one key run in order.
    commands = [*deletes, ("GET", "a3"), ("SET", "key", "old")]
    client.sock.sendall(b"".join(client.pack(*it) for it in commands))
    time.sleep(3)
    if flag("close"):
        client.close()
    time.sleep(1)
    assert rig.ask(0, "SET", "key", "new") == "OK"
    say("the caller gave up a second ago, and a later SET is acknowledged")
    time.sleep(0.5)
    rig.mend()
    for command in [] if flag("close") else commands:
        say(*command, "->", client.reply(), f"after {time.monotonic() - began:.1f} s")
    time.sleep(4 if flag("close") else 0)
    say("the key holds", value := rig.ask(0, "GET", "key"))
    return value == "old"


main(scenario)
