# The rewrite after an unread segment jammed a disk that had little room

**Found by** independent testing.

**How it showed.** A node started with a segment that it could not read, and 5 MB free. It served, filled its disk, and acknowledged no write in the 30 s that were tried. With 164 MB of log, 8 MB free was too little as well.

**The cause.** Such a node [writes its log afresh](bug-unread-segments-outrank-newer.md), and it wrote a whole second copy before it deleted anything. Every write queued behind that copy.
A squeeze could free only what had been copied, which was spread too thinly over the segments to be worth it. The same held after a segment was damaged or removed.

**The fix.** The node reads the old segments, and first logs the records that they lack. Then it moves and deletes them one at a time, oldest first, as compaction does.
A segment that would not fit waits until it does, unless the log has garbage for a squeeze to free. Writes go on meanwhile.

The first version of this could lose records from the disk, as independent testing found. It counted on a copy that a later `Clear` had voided, and a squeeze then dropped that copy before it was moved.
So the rewrite now ends by logging every record that it counted on and did not move. The test of that is in remains.rs.

**The cost.** The node keeps a hash and a tag for each register until it has finished. With less free room than one segment, which is about 20 MiB at most, `disk-failing` stands until there is more, and the node's log says so.

**The tests.** `writing_the_log_afresh_takes_no_room_for_a_second_copy` in [unread.rs](../enclave/disk/tests/log/unread.rs), and the script [`rewrite_jams_tight_disk`](../testing/bugs/mended/rewrite_jams_tight_disk.py), which also holds with `--spare=1`.
