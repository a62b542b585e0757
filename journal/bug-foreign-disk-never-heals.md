# A node on another node's volume filled it, and did not heal

**Found by** independent testing.

**How it showed.** With 316 MiB of data on a volume of 780, another node's segments kept 507. The recovery filled the rest, and the node did not serve.

**The cause.** Foreign segments were kept until the node had run for a day, so that a swap of folders could be undone, even if the disk was full.

**The fix.** They are deleted once the disk is full, the log has no garbage, and records are waiting. A node that has nothing to write, as in a halt, keeps them.

**The cost.** On a volume without room for both, a swap of folders cannot be undone once the node has begun to recover, or has been salvaged. Their owner then counts as having lost its disk.

**The test.** [garbage.rs](../enclave/disk/tests/garbage.rs).
