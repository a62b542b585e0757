# The rewrite after an unread segment jams a disk that has little room

**Found by** independent testing. It is open.

**How it showed.** A node starts with a segment that it cannot read, and under about 6 MB free. It serves, fills its disk, raises `disk-failing`, and acknowledged no write in the 30 s that were tried. With 8 MB free it frees itself.

**The cause.** Such a node [writes its log afresh](bug-unread-segments-outrank-newer.md) whatever the room. By a reading of the code, a batch of 4 MB must be written whole before anything is freed.

**Why it is open.** There has been no time to put the rewrite off until there is room. The rewrite stays, since the bug that it mends lost data. A disk of the size that the guide asks for has far more to spare.

**The test.** [`rewrite_jams_tight_disk`](../testing/bugs/rewrite_jams_tight_disk.py) is expected to show it.
