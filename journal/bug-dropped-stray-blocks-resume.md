# A record that recovery had dropped made `resume` refuse five matching disks

**Found by** independent testing.

**How it showed.** A shard's first write reached two replicas, which restarted. After a planned stop, `resume` blamed another copy of the operator's folder, and advised a salvage.

**The cause.** A log is replayed entry by entry, so a report counts the epoch of a record that a later entry drops. [The check for later writes](bug-two-folders-one-epoch.md) believed it.

**The fix.** A disk that matches the stop has no later write.

**The cost.** None.

**The test.** `old_ledgers::a_record_that_recovery_has_dropped_is_no_write_since_the_stop`, with a mutation.
