# A segment that one start could not read spoilt the disk for the next

**Found by** a reading of the code.

**How it showed.** It was suspected from the code. After a start with an unreadable segment, the next start could find a folder that matched no stamp.

**The cause.** A checkpoint of the part that was loaded superseded the later segments, which had removed keys, but not the unread one, which had them.

**The fix.** While segments are unread, a shard that has not changed gets no checkpoint. Once it has recovered from its peers, its checkpoint supersedes every earlier segment. A recovery would have removed the same records had they been loaded. We did not delete the unread files instead, since after a salvage they may be the only true copy.

A `stat` or an `open` that merely fails is also no longer taken for a file that has gone or been replaced.

**The cost.** Until all the node's replicas serve, its old segments stay.

**What is left.** From a recovery's first entry until that checkpoint, such a disk may match no stamp. The node fails `/readyz` and raises an alarm for all that time. To close the gap, a start would have to choose for each shard between the unread segments and all that followed them.

**The test** is [the crash test](crash-test.md), which excuses that gap.
