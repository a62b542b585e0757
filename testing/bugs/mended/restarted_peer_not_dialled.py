"""A node must dial a peer as soon as that has been restarted, or a fast rolling restart fails many of its writes.

In 300 restarts each writer may fail three times, since a few writes still can. `fast_restarts_fail_a_write` is for those.
"""

from fast_restarts_fail_a_write import WRITERS, failed_writes
from rig import main

main(lambda rig: failed_writes(rig, allowed=3 * WRITERS) > 3 * WRITERS)
