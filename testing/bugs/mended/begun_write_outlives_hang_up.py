"""A write that began behind one slow success goes on after its client has given up and hung up, and replaces a later write.

A client sends `GET k` and `SET k old` to a local proxy, whose machine is off the network for 1.3 s. The GET succeeds late, and
the SET begins as the network fails again. The client gives up after 3 s, closes its Unix socket, and writes `new` at a node.
The network returns, and the proxy accepts an offer for `old`. The control has no GET, so its SET does not wait.
"""

import time

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form()
    for attempt in range(6):
        key = f"k{attempt}"
        process, client = rig.proxy(key, on=rig.machine(5))
        assert until(lambda client=client, key=key: client("SET", key, "first") == "OK", 20)
        time.sleep(1)
        assert client("SET", key, "first") == "OK"
        old = "old".ljust(600, ".")
        # A flapping link, timed by size so that the script is repeatable: the read gets through, and the write does not.
        second = f"ip saddr {ip(5)} ip length > 600 drop"
        rig.rule(f"ip daddr {ip(5)} drop", second)
        began = time.monotonic()
        client.sock.sendall(b"".join(client.pack(*it) for it in [("GET", key)] * (not CONTROL) + [("SET", key, old)]))
        time.sleep(1.3)
        rig.mend(second)
        say("first reply:", client.reply()[:40], f"after {time.monotonic() - began:.2f} s")
        time.sleep(max(0, began + 3 - time.monotonic()))
        client.close()
        assert rig.ask(1, "SET", key, "new") == "OK"
        assert rig.ask(2, "GET", key) == "new"
        say(f"hung up at 3 s; `new` acknowledged and read by {time.monotonic() - began:.2f} s")
        rig.mend()
        time.sleep(2.5)
        say("the value:", value := rig.ask(2, "GET", key, seconds=5)[:3])
        process.kill()
        if value != "new":
            return True
    return False


main(scenario)
