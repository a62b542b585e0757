# Two disks with a file that could not be read blocked a resume

**Found by** a reading of the code, and then shown on real nodes.

**How it showed.** After a planned stop, two of five nodes came back with segments that they could not read. The other three matched the stop. `pawl resume` refused, since too few disks were sound for a write quorum.

**Cause.** A disk that was not all loaded does not count toward a write quorum. Its alarm ends only once the node's replicas serve, which is what the resume is for.

**Why it still refuses.** Such disks were counted for a while, and that [served a retired value](bug-empty-disk-vouches-for-unread.md). Three disks that match the stop and two that cannot be read are also what an old copy of the operator's folder sees,
if the three have been rolled back and the two hold a later write. Nothing that can be read tells the two cases apart, so the command refuses. Make the files readable, and restart those nodes.

**The way on.** Only the operator can know that the folder is the newest, so `--despite-unread-files` gives that word, and the refusal names the flag. Moving the files away works too, but takes a visit to each machine and a restart.

**Test.** [`unread_segments_block_resume`](../testing/bugs/mended/unread_segments_block_resume.py) demands the refusal, and then follows its advice.
