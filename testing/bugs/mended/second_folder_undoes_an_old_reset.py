"""A second folder's salvage of old disks undid a reset that later ones had pushed out of the manifest.

It must refuse, and the first folder must then salvage without a question. In the control only the first is used.
"""

from mended.second_folder_undoes_removals import scenario
from rig import main

main(lambda rig: scenario(rig, later_resets=8))
