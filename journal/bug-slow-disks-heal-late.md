# Healing took over 10 s on disks that are slow to flush

**Found by** the fault tests.

**How it shows.** A shard that needs its restarted replicas takes no write until they have flushed what they copied. That took [10.0 to 12.8 s](empty-disks.md#what-did-not-help) in slow spells of a disk that twenty nodes shared. The survivors go on reading.

**Must a replica wait for its disk?** No answer's freshness needs it. But a write is acknowledged only from a flush, and would wait in the same log behind the copy. If it were let past, the shard would look whole with its older values on two disks,
and `pawl status --can-stop` would pass. [The static bound](../docs/protocol.md#the-bounds) rests on a disk being true once its replica serves. So the wait stays.

**What is ours.** The number of shards is not: 200 small ones healed in 3.1 s when each flush took a second. But a flush carried at most 4 MB, and while the log was small each also began a new segment, which took more flushes.
With the same disks, 120 MB took 53 s and as many flushes.

**The fix.** Under a backlog one flush takes up to 22 MiB, or a thirty-second of the disk's free room. A recovery that writes await fills one batch while another is flushed, and what it has deferred goes into segments of 8 MiB.

With flushes of one second, 40 MB in 64 shards and 120 MB in 512 had not healed after 30 s. Both now took 5.2 s, in one run each.

**The cost.** After a burst the log has larger segments, and so a larger reserve. A disk that is short of bandwidth takes as long as before.

**The test** is the script [`slow_disks_heal_late`](../testing/bugs/mended/slow_disks_heal_late.py). It now has 64 shards and 200 keys to write, since with one shard the copy is deferred and the bug no longer showed.

**What is still open.** A disk that has a horizon may leave nothing to a checkpoint, or a power cut would cost it its forgotten deletes. So its replica serves only once it has written all that it lacks. [`old_slow_disks_heal_late`](../testing/bugs/old_slow_disks_heal_late.py) is expected to show that, with 40 MB at 2 MB a second.

We also flushed a new segment's name on a new thread, beside its contents. A fault that fails each thread's first flush of the folder then never ended, so we took that out again. [The contents now go to that thread](bug-new-segment-takes-two-flushes.md).
