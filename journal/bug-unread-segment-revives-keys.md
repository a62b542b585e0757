# A segment that one start could not read spoilt the disk for the next

**Found by** a reading of the code.

**How it showed.** It was suspected from the code. After a start with an unreadable segment, the next start could find a folder that matched no stamp.

**The cause.** A checkpoint of the part that was loaded superseded the later segments, which had removed keys, but not the unread one, which had them.

**The fix.** While segments are unread, a shard that has not changed gets no checkpoint. Once it has recovered from its peers, its checkpoint supersedes every earlier segment. A recovery would have removed the same records had they been loaded. We did not delete the unread files instead, since after a salvage they may be the only true copy.

A `stat` or an `open` that merely fails is also no longer taken for a file that has gone or been replaced.

**The cost.** Until all the node's replicas serve, its old segments stay.

**A second fix.** That left a gap: from a recovery's first entry until its checkpoint, the disk matched no stamp. Such a run's entries are now [provisional until a commit](provisional-runs.md).

**The test** is [the crash test](crash-test.md). It no longer excuses that gap, and also plays six starts in a row that each fail to read other files.
