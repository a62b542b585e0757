# Healing takes over 10 s on slow disks

**Found by** the fault tests. It is open.

**How it shows.** A shard that needs its restarted replicas takes no write until they have flushed what they copied. That took [10.0 to 12.8 s](empty-disks.md#what-did-not-help) in slow spells of a disk that twenty nodes shared. The survivors go on reading.

**Must a replica wait for its disk?** No answer's freshness needs it. But a write is acknowledged only from a flush, and would wait in the same log behind the copy. If it were let past, the shard would look whole with its older values on two disks,
and `pawl status --can-stop` would pass. [The static bound](../docs/protocol.md#the-bounds) rests on a disk being true once its replica serves. So the wait stays.

**What is ours.** The number of shards is not: 200 small ones healed in 3.1 s when each flush took a second. But a flush carries at most 4 MB, and while the log is small each also begins a new segment, which takes more flushes.
With the same disks, 120 MB took 53 s and as many flushes. Larger batches and segments would help a disk that is slow to flush, though not one that is short of bandwidth. They also set the log's bounds, and we have not tried them.

**The test** is the script [`slow_disks_heal_late`](../testing/bugs/slow_disks_heal_late.py), which is expected to show it.
