"""A second folder's salvage of old disks undoes a reset that later ones have pushed out of the manifest.

In the control the first folder salvages.
"""

from mended.second_folder_undoes_removals import scenario
from rig import main

main(lambda rig: scenario(rig, later_resets=8))
