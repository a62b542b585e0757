"""salvage_leaves_out_running_spare.py, with a node that has its key files from before a rotation."""

import runpy
import sys

sys.argv.append("--old-keys")
runpy.run_module("salvage_leaves_out_running_spare")
