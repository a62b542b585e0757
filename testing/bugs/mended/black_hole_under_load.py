"""Node 0's open links begin to lose large packets, while clients write through it. A `stop` and a `resume` must both finish.

With --no-spare the write quorum needs node 0. With --interrupted the stop is killed once it has frozen the shards.
In the control no packet is lost. See journal/bug-black-hole-freezes-a-stop.md.
"""

import threading
import time

from rig import CONTROL, flag, ip, main, say, until


def scenario(rig):
    # With many more, a status is a large packet itself, and the link is reported as cut.
    rig.form(shards=4)
    rig.load(2000, 800)
    # This opens the links that carry pages, whose handshakes would otherwise fail at once.
    rig.must("reset", "--yes", "--version=1", "other", "x")
    if flag("no-spare"):
        rig.kill(4)
    is_over = threading.Event()

    def write():
        while not is_over.is_set():
            rig.ask(0, "SET", f"busy{time.monotonic_ns()}", "x" * 3000)

    writers = [threading.Thread(target=write) for _ in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(0.5)
    if not CONTROL:
        rig.rule(f"ip saddr {ip(0)} ip daddr & 0.0.0.255 == 0.0.0.2 meta length > 1400 drop")
    stop = rig.begin("stop")
    until(lambda: stop.poll() is not None, 1 if flag("interrupted") else 30)
    stop.kill()
    is_over.set()
    for writer in writers:
        writer.join()
    if stop.wait() == 0:
        rig.kill(*(nodes := list(rig.running)))
        rig.start(*nodes)
    elif not flag("interrupted"):
        say(rig.log("stop"))
        return True
    return rig.tell("resume") != 0 or not rig.ask(1, "GET", "key1", seconds=5).startswith("1:1:")


main(scenario)
