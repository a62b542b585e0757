# In a quiet shard, failed disks leave changes `UNCERTAIN`

**Found by** independent testing. It is open, and release 0.4.1 has it too.

**How it shows.** With two failing disks, or one and a dead node, each `PAWL.SET` or `HSET` after 3 s of quiet was `UNCERTAIN` after 1.8 s, in 12 of 12 writes. Plain `SET`s were refused in 0.4 s.

**The cause,** from reading. A quiet shard first raises its limit, which needs no disk. The coordinator takes the reply for a store, and presumes that the member is ready.

**Untried.** Count only a record's store as a sign of a working disk.

**The test** is [`quiet_shard_trusts_failed_disks`](../testing/bugs/quiet_shard_trusts_failed_disks.py), which is expected to fail.
