"""Nodes that are restarted in turn, with no pause, fail a write at one that stays up.

Each goes as soon as `pawl status --can-stop` allows. The writer's node is 90 ms from its peers, since that makes a rare race a likely one.
The control waits 3 s after each.
"""

import signal
import threading
import time
from collections import Counter

from rig import CONTROL, main, say, sh, until

WRITERS = 8


def failed_writes(rig, round_trip=0.0):
    """Ends as soon as any has failed."""
    # The disks are in memory, so that a restart is as quick as it can be.
    sh("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", rig.root)
    rig.mounts.append(rig.root)
    relays = round_trip and rig.relay([0], [1, 2, 3, 4])
    rig.form()
    if relays:
        relays.round_trip = round_trip
    done, replies = threading.Event(), []

    def write(key):
        client, version = rig.client(0), 0
        while not done.wait(0.005):
            version += 1
            replies.append(client("PAWL.SET", key, version, "value").split()[0])

    writers = [threading.Thread(target=write, args=(f"key{index}",)) for index in range(WRITERS)]
    for writer in writers:
        writer.start()
    for node in [1, 2, 3, 4] * (2 if CONTROL else 75):
        if any(it != "OK" for it in replies):
            break
        assert until(lambda: rig.pawl("status", f"--can-stop={node}")[0] == 0, 30, 0.005)
        rig.kill(node, how=signal.SIGTERM)
        rig.start(node)
        time.sleep(3 * CONTROL)
    done.set()
    for writer in writers:
        writer.join()
    say(dict(Counter(replies)))
    return len(replies) - replies.count("OK")


if __name__ == "__main__":
    main(lambda rig: failed_writes(rig, round_trip=0.09) > 0, seconds=500)
