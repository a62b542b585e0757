"""A move's step that was never sent undid a colleague's abandonment, if every node had restarted and a shard was halted.

In the control the colleague salvages the halted shard first.
"""

from mended.unsent_step_beside_a_halt import scenario
from rig import main

main(lambda rig: scenario(rig, restarts=True))
