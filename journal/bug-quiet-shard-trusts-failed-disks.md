# In a quiet shard, failed disks leave changes `UNCERTAIN`

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** With two failing disks, or one and a dead node, each `PAWL.SET` or `HSET` after 3 s of quiet was `UNCERTAIN` after 1.8 s, in 12 of 12 writes. Plain `SET`s were refused in 0.4 s.

**The cause.** A quiet shard first raises its limit, which needs no disk. The coordinator takes the reply for a store, and presumes that the member is ready.

**The fix.** That reply has a flag which tells the next write to ask first. A member set it at its memory quota, and now also does while its disk takes no writes. The coordinator cannot tell the two kinds of reply apart once their round has ended.

**The cost.** None. A member of an earlier release still does not set the flag for its disk.

**The tests** are [`quiet_shard_trusts_failed_disks`](../testing/bugs/mended/quiet_shard_trusts_failed_disks.py), and a run in [changes.rs](../testing/sim/tests/scripted/changes.rs).
