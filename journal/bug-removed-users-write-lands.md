# A removed user's write could land afterwards

**Who found it.** Independent testing.

**How it showed.** A write reached only one node, which was then cut off. `pawl user remove` succeeded, and the register read as before. Once the network was mended, it changed to the removed user's value.

**What caused it.** Members finish any record that they find unsettled, and nothing tells them whose it was. They may not simply drop such a record, since it may be complete.

**How it was fixed.** The removal of a writer ends by opening a new epoch in every shard, 16 at a time. It does so always, because the host can hold a store in the network while every node looks well.

That alone made other users' requests fail with `CLUSTERDOWN`, as a reset did. So a member that was serving now lets requests wait for the first 1.8 s of a fence.

We tried the same step in `rotate --finish`. `a_rotated_password_needs_no_restart` then failed 6 runs of 6, three of them with `UNCERTAIN`. No waiting can avoid that: a write that is under way cannot be told from the one that must be ended. So **`--finish` [still lets an earlier write land](bug-old-password-writes-late.md)**, and the runbook says to use `remove` for a leak.

**What that cost.** With 5 nodes, 200 shards, 30,000 registers and 4,200 requests a second, a debug build on three cores took 5.3 s for the command, of which 3 s are the lease on peeks. The slowest request took 142 ms, no read failed, and one write was uncertain. Before requests waited for a fence, 502 failed. The command now fails its last step during a move or a halt, and can leave 16 shards frozen for `pawl resume` if it is killed. A member that it does not reach is left in the old epoch, and so is no witness until it has recovered. The audit's `revocation` counted on such a member and halted a shard. It now plays the same faults after `--finish`, and `removal` plays them after `remove`, with that member counted as restarted.

**Which test shows it.** `a_store_that_is_held_up_until_its_user_has_been_removed_is_refused`, in `tools/cli/tests/processes/revocation.rs`, and the last two tests of `testing/sim/tests/scripted/resets.rs`.
