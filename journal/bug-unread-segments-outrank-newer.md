# Segments that could not be read undid later writes

**Found by** independent testing.

**How it showed.** Each node in turn started with state files that it was not allowed to open, and recovered from its peers. A key was rotated, the files' owner was mended,
and the cluster was stopped. No disk matched the stop, and after a salvage the retired version was served.

**Cause.** Segments were replayed in the order of their whole numbers, which begin with [a manifest's serial](bug-log-under-old-manifest.md). The node could read neither its
segments nor its saved manifest, so it wrote under an older serial. The next start replayed the old segments last, and their entries replaced newer records.

A reading of the code found two more ways for such a segment to drop a record. A header that was misread made it pass for a foreign one, which new segments were not numbered after.
And a record that was loaded from before it was not logged again when recovery proved it, although the unread segment might drop it.

**Fix.** The order is that of the count in a segment's number, which rises whatever the serial. New segments are counted after those that seem foreign too.
Once all its replicas serve, a node with unloaded segments writes its log afresh, and `disk-failing` stands until it has.

**Cost.** Such a node writes all its data once more at each start, until the files are readable or removed. Release 0.2 still orders by the whole number, so it would misread a folder in this state.

**Test.** The three in `enclave/disk/tests/log/unread.rs`.
