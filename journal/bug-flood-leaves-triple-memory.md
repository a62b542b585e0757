# Writes that timed out took every replica to three times its quota

**Found by** independent testing.

**How it showed.** Clients overwrote 11,000 hashes of 16 KB, faster than the nodes could store them. Five nodes with a quota of 200 MiB grew to between 570 and 730, reported 179, and stayed there. Killing them at their containers' limit halted every shard.

**The cause.** An unsettled register keeps its old record and up to 256 new ones, beside the copy in its pages, and none of that was counted. The sweep finished 64 KiB a second.

**The fix.** The table counts those records. A member whose pool for them is full refuses new writes before they store anything. See [the pools](memory-under-overload.md) and [the sweep](bug-timed-out-writes-hold-up-revocation.md). The nodes' peaks are now 258 to 270 MiB.

**The cost.** In such an overload writes get `TRYAGAIN` sooner.

**The tests.** [`flood_leaves_triple_memory`](../testing/bugs/mended/flood_leaves_triple_memory.py), `a_member_with_too_many_unsettled_records_only_helps_to_finish_them`, and the table's model, which checks the count.
