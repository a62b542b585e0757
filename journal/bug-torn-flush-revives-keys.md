# A torn flush brought deleted keys back

**Found by** independent testing.

**How it showed.** One node missed some deletes, which were then forgotten. The power failed while the others wrote a batch, and their disks kept a later block of it but not an earlier one. A salvage brought all the keys back.

**The cause.** The reader stepped over the hole as damage, and took the stamp of a later frame. That counted the missing records, so the disk matched no stamp and lost its horizon.

**The fix.** Each frame says whether it is the first and the last of its flush. A segment's last flush counts only if it is all there. A write that fails is also cut off its segment.

Stopping at the first hole needs no new format, but one bad byte would then cost the rest of a segment. For the same reason an empty frame follows each flush of several frames, to show that it ended. Telling a torn write by its zeros would trust the drive to leave no garbage.

**The cost.** Disk format 6, and one more small write, with no flush, after a flush of several frames. A hole in a segment of format 5 still counts as damage, since nothing there marks a flush.

**The test** is [the crash test](crash-test.md).
