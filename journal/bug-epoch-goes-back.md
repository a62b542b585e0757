# After a restore from backups, a node that had stayed up refused writes

**Found by** independent testing.

**How it showed.** Old disks and an old operator's folder were salvaged, which opened a lower epoch than another node had seen. That node refused every write to the shard on a connection that was over a second old.

**The cause.** It named the higher epoch in each write, and the coordinator refused any write that named a later epoch than its quorum's.

**The fix.** The coordinator does that only for a query that was announced, or a rank that was given in that epoch.

**The cost.** Such a node's connections are not bound to the shard's epochs until those have caught up, or the node has restarted. Nor are those of a proxy that has [asked it for the epochs](bug-undated-connection.md), until that is restarted too.

**The test.** `a_write_that_was_not_announced_may_allow_a_later_epoch_than_the_shards` in [announced.rs](../enclave/core/tests/coordinator/announced.rs), with a mutation.
