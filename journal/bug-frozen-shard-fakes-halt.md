# `pawl status` advised a salvage that lost writes, while a paused member remembered them

**Found by** independent testing.

**How it showed.** A `reset` was cut short with its shard frozen. Three replicas came back empty, a fourth was paused, and the fifth had fallen behind. `pawl status` said that none remembered the shard, and to salvage it.
The salvage ran, and lost 8,130 of 10,000 acknowledged writes. Waking the paused node and running `pawl resume` lost nothing.

**The cause.** A frozen member needs the operator, so it counts toward a halt. The advice and the salvage took every halt for proof that too few members remember, though a frozen one does.

**The fix.** If those that remember would be a read quorum with the members that are out of sight, `pawl status` says to reconnect those. `pawl salvage` treats the shard as it does one that is only unavailable.
Independent testing then found that each client's `CLUSTERDOWN` named `pawl salvage --shard`, which overrides that, and lost the same writes by it. The error now leaves out `--shard`, and the command warns if it is given such a shard.

**The cost.** If those members are gone for good, the salvage needs `--shard`.

**The test.** `no_salvage_is_advised_while_a_member_that_may_remember_a_frozen_shard_is_out_of_sight`, in [advice.rs](../tools/cli/tests/processes/advice.rs).
