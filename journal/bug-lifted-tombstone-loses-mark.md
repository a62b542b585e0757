# A delete that a mistaken salvage had lifted outranked the right disks

**Found by** a reading of the code.

**How it showed.** A salvage on old disks lifted a versioned delete, and a replica then recovered that from its peers. A later salvage on four true disks and that replica's served nil, in place of a higher version.

**The cause.** A member made a tombstone from its peer's summary, which does not show the mark by which a lifted record [yields to a rival](bug-mistaken-salvage-outranks.md).

**The fix.** A tombstone with a version is fetched, as a value is.

**The cost.** A recovery fetches those tombstones that its disk lacks. We did not measure that.

**The test.** `mistaken_salvages::nor_does_a_delete_that_it_lifted_and_a_replica_then_recovered`, with a mutation.
