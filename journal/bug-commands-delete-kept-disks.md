# Moves, erasures, rotations and full disks deleted kept disks

**Found by** independent testing, in 0.5.0.

**How it showed.** A rebalance took three shards off the node with the only copy of 30 writes. The redo exited with 0, and those shards served retired versions. The manual admitted the other three ways.

**The cause.** A node dropped a kept disk by itself in four places, each for a reason of its own.

**The fix.** All four are gone, so only `salvage --no-redo` discards one. `rebalance` and `rotate-keys --forget-disk-keys` would put it out of a redo's reach, and refuse. See [lacked disks](lacked-disks.md).

**The cost.** Those two refusals. A disk that kept files have filled stays full, and erased records stay in kept files, until the operator gives them up.

**Shown by** [`move_deletes_kept_disk`](../testing/bugs/mended/move_deletes_kept_disk.py), `an_erasure_costs_a_redo_only_the_erased_keys`, `a_kept_disk_outlasts_a_rotation_of_keys`, `a_retired_nodes_folder_still_serves_a_redo` and `a_full_disk_asks_for_help_and_deletes_what_it_has_kept_only_when_told`.
