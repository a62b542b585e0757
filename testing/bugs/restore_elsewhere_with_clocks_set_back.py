"""A restore loses to a recent salvage if the nodes' clocks are behind, and the operator's machine did not make that salvage.

In the control the clocks are right.
"""

from mended.restore_with_clocks_set_back import scenario
from rig import main

main(lambda rig: scenario(rig, elsewhere=True))
