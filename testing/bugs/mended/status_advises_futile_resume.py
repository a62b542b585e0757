"""One replica is frozen by a reset and cut off before the new epoch opens. Three others restart, and the cut is mended.
One replica remembers the old epoch and one the new, so only a salvage will do. But `pawl status` counted them together,
said that a stop had frozen the shard, and advised `pawl resume`, which was refused.

In the control the replica is not cut off, and four restart.
"""

import time

from rig import CONTROL, ip, main, say, until


def scenario(rig):
    rig.form()
    rig.put(0, "key", 1, "kept")
    reset = rig.begin_slowly("reset", "--yes", "--version=1", "other", "value")
    assert until(lambda: not rig.ready(4), 30, 0.001)
    if not CONTROL:
        rig.rule(f"ip saddr {ip(4)} drop", f"ip daddr {ip(4)} drop")
    assert reset.wait() == 0, rig.log("reset")
    rig.put(0, "key", 2, "later")
    restarted = [1, 2, 3, 4] if CONTROL else [1, 2, 3]
    rig.kill(*restarted)
    rig.start(*restarted)
    rig.mend()
    time.sleep(8)
    before = rig.pawl("status")[1]
    say(before)
    is_resumed = rig.tell("resume") == 0
    after = rig.pawl("status")[1]
    say(after)
    assert is_resumed or rig.tell("salvage", "--yes") == 0
    assert rig.ask(0, "GET", "key", seconds=10) == "later"
    return not is_resumed and "pawl resume" in before and "pawl resume" in after


main(scenario)
