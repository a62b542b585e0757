# A full disk kept garbage that came after what outranked it

**Found by** independent testing.

**How it showed.** A node had once restarted with an empty disk, so its segments were numbered from 0 again. An older backup, with higher numbers, was copied in beside them, and the volume was nearly full. Half the log was garbage, but the node never recovered.

**Cause.** A load keeps the highest record in any order. A full disk dropped a record only for a later entry.

**Fix.** If that frees nothing, a second pass drops each record that an earlier, flushed one outranks, with nothing between them that voids it. So it does not run while any segment is unloaded, foreign or known to be lost, and it begins afresh after one that it cannot read.
It keeps a record of equal rank, which compaction may just have moved.

**Cost.** A full disk with no garbage is read twice at each attempt, and those still take at most a tenth of the time.

**Test.** `a_record_goes_if_an_earlier_one_outranks_it` and the two tests of what must stay, in `squeeze.rs`.
