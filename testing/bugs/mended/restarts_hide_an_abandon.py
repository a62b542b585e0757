"""A paused move missed a colleague's unsent abandonment, if every node had restarted in turn and so forgotten its date.

In the control nobody abandons the move.
"""

from mended.paused_move_misses_abandon import scenario
from rig import main

main(lambda rig: scenario(rig, restarts=True))
