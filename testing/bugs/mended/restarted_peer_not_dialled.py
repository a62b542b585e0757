"""A node must dial a peer as soon as that has been restarted, or a fast rolling restart fails many of its writes."""

from fast_restarts_fail_a_write import failed_writes
from rig import main

main(lambda rig: failed_writes(rig) > 0)
