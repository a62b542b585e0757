# Two disks with a file that could not be read blocked a resume

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** After a planned stop, two of five nodes came back with segments that they could not read. The other three matched the stop. `pawl resume` refused, since too few disks were sound for a write quorum.

**Cause.** A disk that was not all loaded does not count toward a write quorum. Its alarm ends only once the node's replicas serve, which is what the resume is for.

**Why it is open.** Such disks were counted for a while, and that [served a retired value](bug-empty-disk-vouches-for-unread.md). Three disks that match the stop and two that cannot be read are also what an old copy of the operator's folder sees,
if the three have been rolled back and the two hold a later write. Nothing that can be read tells the two cases apart, so the command refuses. Make the files readable, and restart those nodes.

**What is left of that attempt.** Peer format 9 has an alarm of its own for an unread disk, which is shown as `disk-failing`. Only the advice of `pawl status` tells the two apart.

**Test.** [`unread_segments_block_resume`](../testing/bugs/unread_segments_block_resume.py) is expected to show the refusal.
