# After a restore from backups, a node that had stayed up refused writes

**Found by** independent testing.

**How it showed.** Old disks and an old operator's folder were salvaged, which opened a lower epoch than another node had seen. That node refused every write to the shard on a connection that was over a second old.

**The cause.** It named the higher epoch in each write, and the coordinator refused any write that named a later epoch than its quorum's.

**The first fix** let a write run in an earlier epoch than it named. That left such a node's connections unbound, so [a held write could undo a reset](bug-restore-unbinds-writes.md), and we took it back.

**The fix.** The node now follows the shard back to its lower epoch. That page has the rule, its cost and its tests.
