# A segment whose flush and read had both failed was taken for damaged

**Found by** a reading of the code.

**How it showed.** In [the crash test](crash-test.md), once it failed the reads of segments that were being renewed on a full disk.

**The cause.** A renewal could not tell a refused call from missing frames. A full disk's checkpoint does without a damaged segment, and then supersedes it.

**The fix.** One function tells the two apart, for renewals, shrinking and such checkpoints. A flushed segment that cannot be read counts until checkpoints from memory supersede it. One that is not flushed is tried again.

**The cost.** While such a segment can be neither flushed nor read, the node acknowledges no write and raises `disk-failing`. A restart sets the file aside.

**The test** is `a_power_cut_while_a_full_disk_renews_its_segments_leaves_every_shard_whole`.
