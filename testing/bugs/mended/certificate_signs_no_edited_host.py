"""Only the operator's addresses.toml was corrected, and `pawl certificate` then told the nodes nothing.

In the control every file is corrected.
"""

from mended.second_rebuild_ignores_addresses import scenario
from rig import CONTROL, main

main(lambda rig: scenario(rig, is_signed_later=not CONTROL))
