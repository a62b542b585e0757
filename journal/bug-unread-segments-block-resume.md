# Two disks with a file that could not be read blocked a resume

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** After a planned stop, two of five nodes came back with segments that they could not read. The other three matched the stop. `pawl resume` refused, since too few disks were sound for a write quorum.

**Cause.** One alarm stood for two things: a disk that cannot flush, and one that was not all loaded. The second ends only once the node's replicas serve, which was what the resume was for.

**Fix.** A node tells the two apart, though both are shown as `disk-failing`. `resume` and `readmit` take their state from a matching disk or from memory, so they now count an unread disk as they do an empty one.
What is unread might have shown that the operator's folder is an old copy, so they do that only beside a read quorum that has read its disks or remembers the shard. `salvage`, `stop`, `reset` and `init` still do without such disks.

**Cost.** Peer format 9 has one more alarm. A link in format 8 is sent the old one. A salvage with two such disks is still refused until their files are mended or moved away.

**Test.** [`unread_segments_block_resume`](../testing/bugs/mended/unread_segments_block_resume.py).
