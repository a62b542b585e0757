# Two copies of the ledger used one number for their epochs

**Found by** independent testing.

**How it showed.** A backup resumed a cluster that the main folder had resumed and stopped again, with no write between. The main folder's `stop` then reported success while four nodes served, and its `resume` overwrote them.

**The cause.** Both copies had given the next ballot to a resume, so nothing in sight was above the last epoch. A stop on record counted members that served as members in sight.

**The fix.** A stop on record needs a write quorum that does not serve. The ledger keeps the highest epoch of any record at the stop, and a resume is refused if a read quorum has clients' records of a later one.

**The cost.** A resume can be refused though a disk matches, if a read quorum has been rolled back to stray records of an epoch in which no write took effect. `salvage --despite-stop` then keeps what that disk holds.
A copy that has no stop on record can still take the other's epoch for its own, [which loses no write](leads-ruled-out-for-disks-and-epochs.md#a-forked-folder-takes-the-other-copys-epoch-for-its-own).

A reading of the code then showed that `resume` waited a minute while the other copy's epoch served, and said only that there was no progress. It now refuses within three seconds, and says why.

**The test.** `old_ledgers::a_ledger_that_shares_an_epoch_with_another_copy_neither_stops_nor_overwrites_its_writes`, and `a_resume_says_that_another_copy_has_reopened_what_it_stopped` in `processes/old_folders.rs`.
