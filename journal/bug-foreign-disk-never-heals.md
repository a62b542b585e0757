# A node on another node's volume filled it, and did not heal

**Found by** independent testing.

**How it showed.** With 316 MiB of data on a volume of 780, another node's segments kept 507. The recovery filled the rest, and the node did not serve.

**The cause.** Foreign segments were kept until the node had run for a day, so that a swap of folders could be undone, even if the disk was full.

**The fix.** They are deleted once the disk is full, the log has no garbage, and records are waiting. A node that has nothing to write keeps them.

That fix could lose data. A node which recovered one shard could so delete a true disk of another that was halted, as the deletion after a day had always been able to. In independent testing, five nodes on one another's volumes lost a whole shard in that way. So neither happens now unless the node sees a read quorum serving in every shard, with every value.
The last condition is for notaries of release 0.2, which serve with only tags. Independent testing lost a shard's values behind those too.

**The cost.** On a volume without room for both, a swap of folders cannot be undone once every shard serves. Their owner then counts as having lost its disk.
While any shard is halted or has lost registers, such a node does not heal. In a cluster of over 128 nodes, a node may not see every shard, and the operator must then remove the files.

**The tests.** [garbage.rs](../enclave/disk/tests/garbage.rs), the one in [view.rs](../enclave/core/src/flow/view), and the script [`full_disk_deletes_halted_shards_copy`](../testing/bugs/mended/full_disk_deletes_halted_shards_copy.py).
