# Writes that change nothing filled the quota

**Found by** independent testing of [offers](offers.md). No release had the first part.

**How it showed.** `DELIFEQ`, `HDEL` and `SET XX` of missing keys took a node with a quota of 2 MiB to 6.4 MB, which is the quota and its whole margin. Real writes then got `OOM`. So did a `DEL` of a missing key, as in 0.4.1.

**The cause.** Such a write stores a tombstone if a reservation is above the key's record. A replica kept the highest of all the reservations that it had forgotten, for every key. That included those of writes that had long been complete, and those of the idle writes themselves.

**The fix.** A replica drops a reservation when a record at least as high settles. A coordinator that ends without having offered a proposal releases it. A `DEL` that finds no record writes nothing while a member has no room.

**The cost.** A relayed write that changes nothing sends one more message to each replica, and saves two rounds and a flush.
After a restart, or a write that was really given up, the replicas still cannot tell which key it concerned. Idle writes of missing keys then store tombstones until the horizon has passed that reservation, which takes about a minute.
At the quota they can use up the margin, and are then refused, as [`idle_writes_pass_quota_after_restart`](../testing/bugs/idle_writes_pass_quota_after_restart.py) is expected to show. A recovery cannot copy its witnesses' reservations instead, since its last life may have given one that has yet to reach them.

**Not built.** If every member promised and had no higher record, none would need storing. But notaries give no promises, and a reader may hold the record and be about to finish it.

**The tests** are [`idle_writes_fill_the_quota`](../testing/bugs/mended/idle_writes_fill_the_quota.py) and two runs in [idle_writes.rs](../testing/sim/tests/scripted/idle_writes.rs).
Two tests demanded `OOM` for the `DEL`. They now demand 0, that nothing is stored, and `OOM` for a write that needs room.
