"""`--accept-old-folder` must keep a restored folder from using ballots again, even if no node shows that it is old."""

from restore_repeats_a_tag import serves_lost_value
from rig import main

main(lambda rig: serves_lost_value(rig, is_accepted=True))
