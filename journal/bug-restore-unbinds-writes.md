# After a restore from backups, a held write undid a reset

**Found by** a reading of the code.

**How it showed.** Old disks and an old operator's folder were salvaged, while a node and a proxy stayed up. The network then held a `PAWL.SET` to each, and the registers were reset. Both writes took effect afterwards.

**The cause.** A write named the highest epoch that its server had ever seen, and could run in any up to that one. The restored shard [had gone back](bug-epoch-goes-back.md), so its resets opened lower ones.

**The fix.** A write runs only in the very epoch that it names. So that it does not name a lost one for ever, a server goes back too, and treats that as any other change of epoch.
A node does so when a member reports a lower epoch than that same member did before. A proxy does so when a quorum shows a write a lower epoch than it names. Going back by mistake, as on a report that another has overtaken, can only refuse writes until the next report.

**The cost.** After such a restore, older connections are closed at their next write, as after any salvage. A proxy refuses one write for each shard before it knows. A node keeps one epoch for each member of each shard.
A node that had heard of the lost epoch only from members which never serve again refuses its older connections' writes to that shard until it is restarted, and proxies that ask it may refuse some too.

**The test.** The script [`held_write_after_restore`](../testing/bugs/mended/held_write_after_restore.py), and three tests with mutations: `a_write_is_refused_in_an_earlier_epoch_too` in [epochs.rs](../enclave/core/tests/coordinator/epochs.rs),
`nor_is_it_ranked_in_an_earlier_one` in [writes.rs](../tools/client-core/tests/direct/writes.rs), and `a_connection_is_bound_to_a_lower_epoch_once_a_member_has_gone_back_to_it` in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
The first replaces a test that demanded the opposite.

## A reset that repeated an epoch's number

An old folder that is [not noticed](bug-old-ledger-with-old-disks.md) gives out its ballots again, so a reset could open the very epoch that a write named, and that write undid it. It took a write which was ranked before the restore, or a server that had not gone back.

Each reset now draws an [era](../docs/protocol/epochs.md#resetting-a-register) from its members' incarnations. A write names that beside its epoch, and the coordinator holds it against the replies to its query. [Another page](bug-resume-refuses-waiting-connections.md) has the cost.
The tests are the script [`restore_repeats_an_epoch`](../testing/bugs/mended/restore_repeats_an_epoch.py) and `eras::a_write_from_before_a_restore_does_not_undo_a_reset_that_repeats_its_epoch`. Clients and members of 0.2.0 know no eras, and still go by the number.

## A salvage from a second copy of the folder

A salvage kept its ledger's era, so that it ended no connection. An old copy of the folder was used unnoticed and made a reset, every member then restarted, and the salvage was given from the first folder again. That had used as many epochs, so it took the other's records for its own,
and kept the reset but not its era. A proxy that had seen none of this then ran a write that had been held since before the reset. On real nodes the write got `OK`, and put version 900 in place of the reset's 8.

**The fix.** Every salvage opens an era. [The protocol](../docs/protocol/epochs.md#resetting-a-register) has the argument.
A resume had the same fault if both copies had begun a stop, because a fenced member reported its epoch but not its era. It now reports both. We showed that one only in a scripted run.

**What we tried first.** To spare shards that have never been reset, each shard's first reset leapt to ballot 65,537, which a folder that had made none could not account for. Independent testing showed that this was worse than the bug.
After a restore from backups, the lost history's first reset and the new one's had the same tag, and a node that returned with its own disk served the lost value for good. Its records also outranked later writes in a salvage. We undid that.

A salvage could instead go by the eras that nodes save in their state folders. But a node saves those in the background, so a power cut just after a reset leaves a true disk with the old one. The file is not sealed either, so a host could remove it and keep the reset's record.

**The cost.** After each salvage, every older Redis connection has one write to that shard refused, and is closed. From then on the shard also pays what [one that has been reset](bug-resume-refuses-waiting-connections.md) does.
A pool meets that once for each of its connections. Independent testing showed that the Go example, which paused for 100 ms each time, gave up after 15 s with a pool of 160. It no longer pauses for this refusal, and the same loop then took 0.2 s. That was tried by hand.
Two tests demanded that a salvage keep its era and its connections. They now demand the opposite.

**The test.** The script [`salvage_from_a_second_folder`](../testing/bugs/mended/salvage_from_a_second_folder.py), and two tests with mutations in [eras.rs](../testing/sim/tests/scripted/eras.rs):
`a_salvage_from_a_forked_ledger_ends_the_era_before_the_other_copys_reset` and `nor_does_it_once_both_copies_have_begun_a_stop`.
