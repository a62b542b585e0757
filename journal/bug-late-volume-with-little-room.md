# A late volume of another node's, with a little room, never freed itself

**Found by** independent testing. It was a gap in the fix for [a volume that was quite full](bug-late-foreign-volume.md).

**How it showed.** The volume had room for the node's data, but not for one more segment. `disk-failing` stayed on, and `pawl stop` was refused with one other node off.

**Cause.** The rebuild waited for room to move a segment, even one whose file was gone. Foreign segments gave way only after a write had failed, and none did.

**Fix.** A segment whose file is gone needs no room. And foreign segments give way to a rebuild that waits for room, on the same conditions as to a write that has failed.

**Cost.** They may go before their day is over, on a disk that is not quite full.

**Test.** [`late_foreign_volume_with_little_room`](../testing/bugs/mended/late_foreign_volume_with_little_room.py), and [`late_volume_with_own_segments`](../testing/bugs/mended/late_volume_with_own_segments.py).
