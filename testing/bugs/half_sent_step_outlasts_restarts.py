"""A move's step that only one node has undoes a colleague's abandonment, if that node was off, the
others have restarted and a shard is halted.

In the control the colleague salvages the halted shard first.
"""

from mended.unsent_step_beside_a_halt import scenario
from rig import main

main(lambda rig: scenario(rig, restarts=True, holder=9))
