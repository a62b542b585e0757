# A node acknowledged a record that its next start would drop

**Found by** a reading of the code.

**How it showed.** It was shown in two halves, and not on real nodes. A node starts without a segment that it [cannot read](bug-unread-segments-outrank-newer.md), and which drops a record that it has loaded from an earlier one. If it crashes before it has written its log afresh, and can then
read that segment, the record is gone. And a replica that is asked to store a record which it has in memory answers at once. So it could count as one of the disks of a write that somebody repeated or finished, and then not have it.

**The cause.** A replica takes all that it has loaded to be on its disk.

**The fix.** Until the log has been written afresh, it says that it may lack records. A replica then logs what it holds of a register again, after the unread segments, before it answers a store.
Nor does it end a move's copy meanwhile, or tell a notary of release 0.2 that a record is on its disk. The same holds after the host has removed or replaced a segment.

The crash can still take off that disk a record which the node had only recovered. It never acknowledged that one, so no write counted on it, and it raises `disk-failing` for as long as this can happen.
To log everything again before it serves would close that too, but a node with little room would then never recover.

**The cost.** One more entry and a flush for each repeated store, while the log is in that state. A move waits for the rewrite.

**The tests.** `a_record_that_the_next_start_may_not_find_is_logged_again_before_a_store_is_answered` in `enclave/core/tests/replica/requests.rs`, and `the_log_says_that_it_may_lack_records_until_it_has_been_written_afresh` in `enclave/disk/tests/log/unread.rs`.
