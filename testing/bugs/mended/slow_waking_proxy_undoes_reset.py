"""A write that waited in a paused proxy undid a reset, if the proxy took over 0.4 s to get to it.

Programs time out during the pause, and leave their closed connections in the queue of the proxy's Unix socket.
The proxy then wakes on a core that is busy. With --starved it is never paused, and only has a low priority there.
With --tcp the write is a plain SET, which replaces a later one. In the control the queue holds only the write.
"""

import os
import signal
import socket
import time
from pathlib import Path

from rig import CONTROL, Client, flag, main, option, say, until

STARVED, TCP = flag("starved"), flag("tcp")
CROWD = 0 if CONTROL else option("crowd", 4_000)
BUSY_LOOPS = option("loops", 2 if STARVED else 11)
KEY = "m:{acme}:key-version"


def scenario(rig):
    Path("/proc/sys/net/core/somaxconn").write_text("4096")  # Of this namespace alone.
    rig.form(shards=4)
    on_one_core = ["taskset", "-c", max(os.sched_getaffinity(0))]
    place = ("127.0.0.1", 6379) if TCP else str(rig.root / "proxy.sock")
    proxy = rig.begin("proxy", "--listen", "127.0.0.1:6379" if TCP else place, on=on_one_core)

    def connect():
        sock = socket.socket(socket.AF_INET if TCP else socket.AF_UNIX)
        return None if sock.connect_ex(place) else Client(sock)

    def keep_busy():
        loop = [*on_one_core, "timeout", 60, "sh", "-c", "while :; do :; done"]
        loops = [rig.spawn("loop", loop) for _ in range(BUSY_LOOPS)]
        time.sleep(0.2)
        return loops

    client = until(connect, 10)
    assert until(lambda: client("GET", KEY) is None, 10)
    if not TCP:
        rig.put(1, KEY, 7, "seven")
    time.sleep(1.5)

    if STARVED:
        os.setpriority(os.PRIO_PROCESS, proxy.pid, 19)
        loops = keep_busy()
    else:
        proxy.send_signal(signal.SIGSTOP)
    for index in range(CROWD):
        other = connect()
        other.send("MGET", *(f"m:{{{index}}}:{name}" for name in ("key-version", "fraud-rules", "fence")))
        other.close()
    writer = connect()
    writer.send(*(("SET", KEY, "old") if TCP else ("PAWL.SET", KEY, 900, "mistake")))
    time.sleep(3)
    writer.close()

    if TCP:
        wanted = [0, "new"]
        assert rig.ask(1, "SET", KEY, "new", seconds=10) == "OK"
    else:
        wanted = [9, "nine"]
        rig.put(1, KEY, 900, "mistake")
        rig.must("reset", "--yes", "--version=8", KEY, "eight")
        rig.put(1, KEY, 9, "nine")
    assert rig.ask(2, "PAWL.GET", KEY, seconds=10) == wanted

    if not STARVED:
        loops = keep_busy()
    woke = time.monotonic()
    proxy.send_signal(signal.SIGCONT)
    reply = connect()("PING")
    say(f"the proxy got through its queue in {time.monotonic() - woke:.2f} s: {reply}")
    for loop in loops:
        loop.terminate()
    time.sleep(2.5)
    final = rig.ask(2, "PAWL.GET", KEY, seconds=10)
    say(f"the register held {wanted}, and now holds {final}")
    assert isinstance(final, list), final
    return final != wanted


main(scenario)
