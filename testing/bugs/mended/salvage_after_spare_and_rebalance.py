"""salvage_after_spare_from_other_rack.py, once the operator has made the rebalance that `pawl replace` advises."""

import runpy
import sys

sys.argv.append("--rebalance")
runpy.run_module("salvage_after_spare_from_other_rack")
