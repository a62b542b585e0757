# A slow disk recovered into the files that it was keeping

**Found by** independent testing, in 0.5.0.

**How it showed.** A flush of the folder took 4 s. The node recovered after 2, `status` said that its files were kept, and the redo found nothing in them.

**The cause.** `keep` said yes after 2 s whatever had happened, so that a hung disk could still offer its records to a salvage. The recovery's entries then went into the open segment, which was linked.

**The fix.** There is no timeout. The log's writer and the checkpointer keep the disk themselves before they change any segment, and fail if they cannot. A fenced replica does not wait, so it still offers its records. See [lacked disks](lacked-disks.md).

**The cost.** While a node keeps its disk, none of its shards flushes. If it cannot keep it, the node takes no writes.

**Shown by** [`slow_disk_spoils_kept_disk`](../testing/bugs/mended/slow_disk_spoils_kept_disk.py), and `a_disk_that_cannot_be_kept_takes_no_write_until_it_is_mended_or_given_up`.
