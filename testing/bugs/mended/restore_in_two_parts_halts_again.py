"""One restored node was late for the first salvage, which then began no generation. A returning node halted every shard.

In the control that salvage is left out.
"""

from mended.readmitted_restore_halts_again import scenario
from rig import main

main(lambda rig: scenario(rig, one_is_late=True))
