# On a read-only shard, every write through the proxy was uncertain

**Found by** independent testing.

**How it showed.** Two replicas' disks were full, and `pawl status` called the shard read-only. All of 200 `PAWL.SET`s through a proxy ended `UNCERTAIN`, though nothing was stored.

**The cause.** A member whose disk refused the write still counted as one that might answer, so the node waited its whole 1.8 s. The client's 1.8 s had begun sooner.

**The fix.** A write that has stored nothing does not count on such a member, and so is refused after 0.4 s, as when replicas are gone.

**The cost.** A stock client's write no longer waits out disks that hold writes back for more than 0.4 s. It gets `TRYAGAIN`.

**The test.** `a_write_is_refused_early_if_too_many_disks_take_none`, in [writes.rs](../enclave/core/tests/coordinator/writes.rs).
An older test of the time to a refusal used `Backlogged` for a reply that is of no use. It now uses `Outdated`, with the same limits.
