"""On nine nodes that are 100 ms apart, a write that meets a recovery runs out of time.

Few writes do, so there are many writers and shards, and the restarts go on until one has. The control restarts nothing.
"""

from mended.distant_leases_fail_in_a_restart import scenario
from rig import main

main(lambda rig: scenario(rig, round_trip=0.1, writer_count=96, restarts=60, shards=128), seconds=600)
