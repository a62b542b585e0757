"""On nine nodes that are far apart, a write that meets a recovery runs out of time.

Such a write takes up to 16 round trips, and any other about 11. At 100 ms the first fails only on busy cores, so the
nodes are 120 ms apart. There are many writers and shards, and the restarts go on until one has. The control restarts nothing.
"""

from mended.distant_checks_fail_in_a_restart import scenario
from rig import main

main(lambda rig: scenario(rig, round_trip=0.12, writer_count=96, restarts=60, shards=128), seconds=600)
