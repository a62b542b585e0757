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

## A salvage from a second copy of the folder

A salvage kept its ledger's era, so that it ended no connection. An old copy of the folder was used unnoticed and made a reset, every member then restarted, and the salvage was given from the first folder again. That had used as many epochs, so it took the other's records for its own,
and kept the reset but not its era. A proxy that had seen none of this then ran a write that had been held since before the reset. On real nodes the write got `OK`, and put version 900 in place of the reset's 8.

**The fix.** A reset leaves one lasting trace on the disks, which is that its register never again has a lower epoch. So a shard's first reset now leaps to a ballot above 65,536. A folder that has not got so far cannot account for that epoch, and is refused as an old copy.
One that has got so far cannot tell another's reset from its own records, so each of its salvages opens an era. [The protocol](../docs/protocol.md#resetting-a-register) has the argument.

A resume had the same fault if both copies had begun a stop, because a fenced member reported its epoch but not its era. It now reports both. We showed that one only in a scripted run.

**What we did not do.** We built the simpler rule, by which every salvage opens an era. Six fault scenarios with a salvage passed with it at the small size, and we did not try the full one.
But `connections_that_wait_for_a_resume_or_a_salvage_write_after_it` failed, since a waiting connection was closed at its first write. Every cluster would pay that after each power cut, though few have ever been reset.

A salvage could also go by the eras that nodes save in their state folders. But a node saves those in the background, so a power cut just after a reset leaves a true disk with the old one. The file is not sealed either, so a host could remove it and keep the reset's record.

**The cost.** Once a shard has been reset, or a folder has been accepted with `--accept-old-folder`, each salvage closes the older connections at their next write to that shard. A shard with neither in its past pays nothing, until it has used 65,536 ballots.
Epochs that are shown after a reset have five digits. A reset that release 0.2 makes does not leap, and is not covered.

**The test.** The script [`salvage_from_a_second_folder`](../testing/bugs/mended/salvage_from_a_second_folder.py) plays a shard that has never been reset, and then one that has. Three tests in [eras.rs](../testing/sim/tests/scripted/eras.rs) have mutations:
`a_salvage_from_a_forked_ledger_ends_the_era_before_the_other_copys_reset`, `a_ledger_that_has_made_no_reset_is_found_out_by_another_copys` and `nor_does_it_once_both_copies_have_begun_a_stop`.
The test that a salvage keeps its era used a shard that had been reset, and now uses one that has not.
