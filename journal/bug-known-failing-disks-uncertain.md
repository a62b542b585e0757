# Writes were uncertain long after too many disks had failed

**Found by** independent testing.

**How it showed.** With two of five disks full, the first write of each shard at each coordinator ended `UNCERTAIN`.

**The cause.** A write does not query members that seem ready. One seemed so if it had ever stored a record of that shard, and had lately answered anything. A node with a failed disk still answers reads.

**The fix.** A member seems ready only if its node has stored some record in the last second, and has refused none since.

**The cost.** A coordinator's first write after a second with none queries every member, though reads have kept its links busy.

**The tests.** `a_write_queries_replicas_that_have_lately_answered_only_reads` and the test after it, in [writes.rs](../enclave/core/tests/coordinator/writes.rs).
