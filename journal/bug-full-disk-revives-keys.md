# A power cut on full disks brought deleted keys back

**Found by** independent testing.

**How it showed.** One node missed some deletes, which were then forgotten. The other disks filled, and the power failed while they were freeing themselves. A salvage brought all the keys back.

**The cause.** A checkpoint waits for the log, but gave up on a full disk and went on. It then had records that were only in the log's queue, so the folder matched no stamp.

**The fix.** If the log cannot be flushed, the checkpoint's part is made by [replaying the segments](../enclave/disk/src/replay.rs). Memory only says which range of keys it covers. A checkpoint of records that the disk lacks waits for the log instead.

Writing the queue into the reserve first would not do, since the queue can be the larger. Leaving out the keys in the queue would free little, since those are the busy ones.

**The cost.** On a full disk each part reads the segments of its shards once more. A full disk that also cannot read one of those does not free itself.

**The test** is [the crash test](crash-test.md).
