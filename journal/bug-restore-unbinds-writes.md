# After a restore from backups, a held write undid a reset

**Found by** a reading of the code.

**How it showed.** Old disks and an old operator's folder were salvaged, while a node and a proxy stayed up. The network then held a `PAWL.SET` to each, and the registers were reset. Both writes took effect afterwards.

**The cause.** A write named the highest epoch that its server had ever seen, and could run in any up to that one. The restored shard [had gone back](bug-epoch-goes-back.md), so its resets opened lower ones.

**The fix.** A write runs only in the very epoch that it names. So that it does not name a lost one for ever, a server goes back too, and treats that as any other change of epoch.
A node does so when a member reports a lower epoch than that same member did before. A proxy does so when a quorum shows a write a lower epoch than it names. Going back by mistake, as on a report that another has overtaken, can only refuse writes until the next report.

**The cost.** After such a restore, older connections are closed at their next write, as after any salvage. A proxy refuses one write for each shard before it knows. A node keeps one epoch for each member of each shard.
A node that had heard of the lost epoch only from members which never serve again refuses its older connections' writes to that shard until it is restarted, and proxies that ask it may refuse some too.

**The test.** The script [`held_write_after_restore`](../testing/bugs/mended/held_write_after_restore.py), and three tests with mutations: `a_write_that_was_not_announced_is_refused_in_an_earlier_epoch_too` in [announced.rs](../enclave/core/tests/coordinator/announced.rs),
`nor_is_it_ranked_in_an_earlier_one` in [writes.rs](../enclave/core/tests/direct/writes.rs), and `a_connection_is_bound_to_a_lower_epoch_once_a_member_has_gone_back_to_it` in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
The first replaces a test that demanded the opposite.

## A reset that repeated an epoch's number

An old folder that is [not noticed](bug-old-ledger-with-old-disks.md) gives out its ballots again, so a reset could open the very epoch that a write named, and that write undid it. It took a write which was ranked before the restore, or a server that had not gone back.

Each reset now draws an [era](../docs/protocol.md#resetting-a-register) from its members' incarnations. A write names that beside its epoch, and the coordinator holds it against the replies to its query. [Another page](bug-resume-refuses-waiting-connections.md) has the cost.
The tests are the script [`restore_repeats_an_epoch`](../testing/bugs/mended/restore_repeats_an_epoch.py) and `eras::a_write_from_before_a_restore_does_not_undo_a_reset_that_repeats_its_epoch`. Clients and members of 0.2.0 know no eras, and still go by the number.

## What is still open

A salvage keeps its ledger's era, so that it ends no connection. Suppose that an old copy is used unnoticed and makes a reset, every member then restarts, and the salvage is given from the first folder again. If that has used as many epochs, it takes the other's records for its own,
and keeps the reset but not its era. A write that has been held since before the reset can then undo it. While the reset's epoch serves, the first folder is refused.

The disks cannot tell the operator, since a reset leaves no trace once its register has been written. The only sure rule is that every salvage opens an era, which closes every waiting connection after each power cut.
So destroy the other copies once an old one has been used. `eras::a_salvage_from_a_forked_ledger_ends_the_era_before_the_other_copys_reset` is expected to fail.
