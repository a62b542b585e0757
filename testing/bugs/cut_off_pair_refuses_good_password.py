"""In a clone-safe cluster, two nodes that have just been cut off together say WRONGPASS to a password that was made since.

They are two racks, which is enough for a check. In the control they are given time to notice the cut.
"""

from mended.cut_off_minority_refuses_good_password import scenario
from rig import main

main(lambda rig: scenario(rig, flags=["--clone-safe"]))
