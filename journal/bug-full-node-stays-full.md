# A node past its quota never learnt of deletes

**Found by** independent testing.

**How it showed.** A node that was cut off while keys were deleted stayed at its quota for good. With one other node off, every new key got `OOM`.

**The cause.** A member past its margin gave up every catch-up and collection, even one that would have freed memory. And a key that its peers have forgotten becomes a tombstone, which goes only after a whole transfer.

**The fix.** Such a member copies any peer that holds no more than it does, and no other. If its node holds more than it would when up to date, some shard has such a peer. A full node's recovery loops each ask for one page at a time, so that few shards have grown before others shrink.

We did not take the other way, of copying only the records that free memory. That transfer could not raise the horizon, so the tombstones would stay. It would also fetch all that the member lacks every 5 s, and drop it.

**The cost.** A shard may hold its own records and its peer's until the transfer ends. A member that lacks more than it could drop keeps its deleted keys while its node is full.

**The tests.** [quota.rs](../enclave/core/tests/replica/quota.rs), with a mutation for each half of the rule.
