# One failed flush at the start kept a node with a tight disk from serving

**Found by** independent testing.

**How it showed.** A node had 2 to 3 MB free, or a full disk with a third of its log garbage. The first flush of its state folder failed. It still did not serve 40 s after the fault had ended, and a restart healed it.

**Cause.** [Every segment then counts as unflushed](bug-failing-flush-keeps-node-off.md), and compaction queued up to 8 MB of copies before it deleted any. A batch that did not fit was tried for ever. Nor could a squeeze make room, since no unflushed entry may void another.

**Fix.** Compaction ends its round before the copies would outgrow the disk. If not even one segment's would fit, it spends the reserve, and puts a flushed copy in the place of each unflushed segment. A squeeze begins with that too.

A failed flush of the folder's own name, when it was locked, was also tried again at once and then trusted. It now counts as a failed flush of every segment. That name itself can only be flushed again.

**Cost.** A disk without a reserve still needs room for one segment.

**Test.** [`failed_folder_flush_wedges_tight_disk`](../testing/bugs/mended/failed_folder_flush_wedges_tight_disk.py), [`failed_folder_flush_wedges_full_disk`](../testing/bugs/mended/failed_folder_flush_wedges_full_disk.py), and the one of the name in [`folder.rs`](../enclave/disk/src/folder.rs).
