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

## What is still open

An old folder that is [not noticed](bug-old-ledger-with-old-disks.md) gives out its ballots again, so a reset may open the very epoch that a write names. That takes a write which was ranked before the restore, or a server that has not gone back:
a proxy with no write to the shard since, or a node that has been cut off. The two epochs have one number, and nothing else in a write tells them apart.
[`restore_repeats_an_epoch`](../testing/bugs/restore_repeats_an_epoch.py) is expected to show it.

Only the operator could keep the numbers apart, and it has lost its memory of them. We thought of taking a reset's ballot from its clock. But an epoch has 32 bits, so it would count seconds, ballots would run ahead of it, and a wrong clock could use them all up.
So restart the nodes, proxies and programs that stayed up through a restore.
