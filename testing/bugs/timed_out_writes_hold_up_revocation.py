"""Long after a stall under a load of large writes, `pawl user remove` still cannot finish, though all is well.

The user that is removed has never logged in. In the control there is no stall, and the writes come a few at a time.
"""

import time

from floodrig import write_with_stalls
from rig import main, say


def scenario(rig):
    rig.form(shards=20)
    rig.must("user", "add", "leaked", "--role", "writer")
    end = time.monotonic() + 12
    write_with_stalls(rig, lambda: time.monotonic() < end)
    ended = time.monotonic()
    time.sleep(10)
    say("a write:", rig.ask(0, "SET", "key", "value"), "and `pawl status` exits with", rig.pawl("status")[0])
    while time.monotonic() < ended + 60:
        if rig.tell("user", "remove", "leaked") == 0:
            return False
    say(f"{time.monotonic() - ended:.0f} s after the last stall and the last write, it has not succeeded")
    return True


main(scenario, 148)
