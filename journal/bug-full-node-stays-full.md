# A node past its quota never learnt of deletes

**Found by** independent testing.

**How it showed.** A node that was cut off while keys were deleted stayed at its quota for good. With one other node off, every new key got `OOM`.

**The cause.** A member past its margin gave up every catch-up and collection, even one that would have freed memory. And a key that its peers have forgotten becomes a tombstone, which goes only after a whole transfer.

**The fix.** Such a member copies any peer that holds no more than it does, and no other. If its node holds more than it would when up to date, some shard has such a peer.

At first each of a full node's recovery loops asked for one page at a time. Independent testing then saw a node reach 142% of its quota: there are up to eight loops, and each went from shard to shard. Now one shard of the whole node has the turn, and keeps it until its scan has freed the old keys. With a quota of 60 MiB and 12 shards on five cores, the peak fell from 78.2 MiB to 70.0, of which the margin allows 67.8.

We did not take the other way, of copying only the records that free memory. That transfer could not raise the horizon, so the tombstones would stay. It would also fetch all that the member lacks every 5 s, and drop it.

**The cost.** One shard may hold its own records and its peer's until the transfer ends. A member that lacks more than it could drop keeps its deleted keys while its node is full.

**The tests.** [quota.rs](../enclave/core/tests/replica/quota.rs), with a mutation for each rule, and [`full_node_grows_as_it_catches_up`](../testing/bugs/mended/full_node_grows_as_it_catches_up.py).
