"""In a clone-safe cluster, a move put a member with a full disk out of service, if over 512 KB waited in its log.

Node 0's disk fills up while it takes a burst of writes. It read and admitted before the move. After the move it
did neither, and one restart of another node stopped every shard's writes.
In the control the disk is full before the first write, so next to nothing waits. With --hang the disk hangs instead.
"""

import time

from rig import CONTROL, flag, ip, main, option, say, until


def backlog(rig):
    lines = rig.http(f"{ip(0)}:7002", "/metrics").splitlines()
    return next(int(it.split()[1]) for it in lines if it.startswith("pawl_disk_backlog_bytes"))


def scenario(rig):
    rig.form(shards=option("shards", 20), flags=["--clone-safe"])
    rig.give_small_disk(0)
    if CONTROL:
        rig.fill_disk(0)
    # A disk that kept up with the burst might fill with little waiting.
    slowness = rig.spoil_flushes(0, "delay_enter=600s" if flag("hang") else "delay_exit=400ms")
    if not flag("hang"):
        rig.pause(0)  # It takes the writes in a burst when it wakes.
    rig.load(6000, 4000)
    rig.wake(0)
    time.sleep(8)
    if not flag("hang"):
        slowness.kill()
    say(f"node 0 is ready: {rig.ready(0)}, and {backlog(rig)} bytes wait in its log")
    assert rig.ready(0) and (CONTROL or backlog(rig) > 512 << 10), "the trigger was missed"

    rig.nodes.append(5)
    rig.must("add", ip(5), "--rack", "f")
    rig.install(5)
    rig.start(5)
    time.sleep(2)
    assert rig.tell("retire", "--node", 4, "--yes", "--wait", 20) == 0
    time.sleep(3)
    say("after the move, node 0 is ready:", rig.ready(0))
    rig.kill(1)
    rig.start(1)
    reply = None

    def write():
        nonlocal reply
        reply = rig.ask(2, "PAWL.SET", "k", 1, "one")
        return reply == "OK"

    until(write, 12)
    say("node 1 has restarted. A write, tried for 12 s:", reply)
    return reply != "OK" or not rig.ready(0)


main(scenario)
