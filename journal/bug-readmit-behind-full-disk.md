# One full disk made `readmit` refuse the other nodes

**Found by** independent testing, twice.

**How it showed.** A replica of a clone-safe shard was recovering on a full disk when another restarted. The shard took no writes, `status` said that there was nothing to do, and `readmit` said that no node waited.

**The cause.** Every recovering member was counted toward a future write quorum, even one that could never flush.

**The fix.** A replica whose disk is failing is not counted, by the commands, the metrics or the log.

**The cost.** None.

**The test.** `an_admission_does_not_wait_for_a_recovery_that_cannot_end`, in [full_disks.rs](../tools/cli/tests/processes/full_disks.rs).
