# An empty disk vouched for three that could not be read

**Found by** independent testing. No release had it.

**How it showed.** The operator's folder was copied at a stop. The cluster resumed with one node off, took a write, and went down. One node came back empty, and the three that had the write could not read their segments. `pawl resume` from the copy succeeded, and the retired value was served.

**Cause.** `resume` and `readmit` counted unread disks beside a read quorum that had read its own, since that would have each later write. That holds only for true disks. The node that had missed the write and the empty one were such a quorum.

**Fix.** No command counts an unread disk, as before. To ask for disks that match the stop would not do, since a disk that has been rolled back matches it too.

**Cost.** [Two unread disks block a resume](bug-unread-segments-block-resume.md) again.

**Test.** [`empty_disk_vouches_for_unread`](../testing/bugs/mended/empty_disk_vouches_for_unread.py), with an empty disk and with one that is rolled back.
