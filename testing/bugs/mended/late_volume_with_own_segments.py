"""`late_foreign_volume_with_little_room`, with a volume that also has the node's own segments."""

import runpy
import sys

sys.argv.append("--own")
runpy.run_module("late_foreign_volume_with_little_room")
