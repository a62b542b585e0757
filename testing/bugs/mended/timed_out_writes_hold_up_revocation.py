"""After a stall under a load of large writes, `pawl user remove` cannot finish in its ten seconds, though all is well.

The user that is removed has never logged in. In the control there is no stall, and the writes come a few at a time.
"""

import time

from floodrig import write_with_stalls
from rig import main


def scenario(rig):
    rig.form(shards=20)
    rig.must("user", "add", "leaked", "--role", "writer")
    end = time.monotonic() + 12
    write_with_stalls(rig, lambda: time.monotonic() < end)
    return rig.tell("user", "remove", "leaked") != 0


main(scenario, 148)
