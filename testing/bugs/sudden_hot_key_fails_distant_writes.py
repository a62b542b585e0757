"""Nine nodes are 90 ms apart, and all begin SETs and DELs of one key at once. Some of the first run out of time.

In the control all are SETs.
"""

from mended.hot_key_starves_distant_writers import scenario
from rig import main

main(lambda rig: scenario(rig, ms=90))
