"""`failed_folder_flush_wedges_tight_disk`, with a full disk whose log has garbage."""

import runpy
import sys

sys.argv.append("--garbage")
runpy.run_module("failed_folder_flush_wedges_tight_disk")
