# A backup that was made during a reset repeated it

**Found by** independent testing.

**How it showed.** The operator's folder was copied during a reset, which succeeded, and the register was written again. After a power cut the copy was not refused, and its salvage undid that write.

**The cause.** A ledger with a reset or a salvage under way excused every record under that ballot. The ballot went on to be the epoch, so clients' writes were excused too.

**The fix.** A member that does not serve reports the highest epoch of the records that clients wrote, and a ledger whose last vouch is lower is old.

**The cost.** While such a member has records, its node's status is 12 bytes longer for each shard, in peer format 9. Nodes of 0.2.0 do not report it, so with those alone the copy is still believed.

**The tests.** `old_ledgers::a_backup_from_the_middle_of_a_reset_is_found_out_by_the_writes_after_it`, and the one after it.
