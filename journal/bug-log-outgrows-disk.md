# A log that outgrew its disk, and stayed full

**Found by** independent testing.

**How it showed.** With 6,000 writes/s of 4 KB and flushes of 25 ms, five logs of 20 MiB of data filled disks of 200 MiB, and writes never came back.
A recovery onto an old disk, or a salvage, filled disks of 2.3 times the data in the same way.

**Cause.** Compaction waited for a flush after each frame that it read, whenever live writes kept the queue busy. Nothing held writes back for the size of the log.
A rebuild counted a register's old and new records both as live. And compaction must write before it deletes, so a full disk stopped it.

**Fix.**

- Compaction waits only for what it has appended itself. Its share of a flush grows with the garbage, and segments that are mostly garbage share one flush.
- The log is backlogged beyond twice its data and 16 MiB, or sooner on a disk that is short of room. Replicas then take no stores, and ask for no pages.
  A log that is over the limit because its data has shrunk is only kept from growing.
- A rebuild counts each register once.
- On a full disk the node *squeezes* its segments, newest first. It replaces each by a copy without the records that a later entry on the disk makes void.
  Memory cannot say which those are, since their successors may be in the stuck queue. The room for one copy comes from a reserve file. At first that had no name, which lost its room to a disk that filled while the node was off.

In the same run the logs now stayed between 35 and 42 MiB.

Independent testing then found two gaps. A squeeze kept the records inside `Replace` entries, so a salvage that was redone filled a disk for good, and a disk that was freeing itself raised an alarm that ended the salvage.
And a compactor that was stuck held writes back with no alarm. Now the alarm is for a full disk with nothing to free, and for a log over its limit whose compactor has not moved for two seconds.

**Cost.** Writes wait when they outrun compaction. The reserve takes one segment of room. A squeeze reads the whole log, and needs about 100 to 200 bytes of memory for each register while it does, by the size of its table.

**Test.** `writes_that_heed_the_backlog_cannot_outrun_compaction_on_a_slow_disk` and `garbage.rs` in `enclave/disk/tests`, the property in `enclave/disk/src/squeeze.rs`,
and `compaction_counts_a_register_once_while_a_newer_record_is_copied_over_it` in `enclave/core/tests/replica/copying.rs`.
