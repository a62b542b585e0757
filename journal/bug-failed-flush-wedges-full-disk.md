# After a failed flush, a full disk took a sound segment for damaged

**Found by** independent testing. No release had it.

**How it showed.** One flush of the log failed at two nodes, and they carried on. When their disks later filled, they called a segment damaged, and never freed their garbage.

**The cause.** A failed write is cut off its segment, but its frames had already been counted. Whoever read the segment again found too few, and demanded a rebuild, for which a full disk has no room.

**The fix.** Frames are counted only once their flush has succeeded.

**The test.** [The crash test](crash-test.md) now fails if a segment is called damaged though no read has failed.
