# One disk that was not restored undid a restore

**Found by** independent testing.

**How it showed.** Four nodes were restored from snapshots by a salvage. After a power cut, the next salvage took the later writes from the fifth disk, and asked nothing.

**The cause.** A salvage took higher versions and blind writes from the disks of earlier epochs.

**The fix.** It goes by the disks of the latest epoch. If a disk missed a salvage, it is compared key by key, and the operator must choose only if it would add a record or a delete. The first form of the fix did not look for deletes that the older disk had forgotten, which independent testing also found.

**The test.** [`unrestored_disk_undoes_restore`](../testing/bugs/mended/unrestored_disk_undoes_restore.py), and `scripted/objections.rs`.
