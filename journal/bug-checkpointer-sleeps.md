# Writes stopped for a minute after a full and slow disk was mended

**Found by** independent testing.

**How it showed.** Writes to two disks waited 1.5 s and then failed as full. Once the disks were well, the logs reached their limits and the shards refused writes for 46 s or more.

**The cause.** After a full disk the checkpointer rested for ten times as long as the failed step had taken, with no limit.

**The fix.** It rests for a second after any error. The only other such pause in the disk's code is the writer's, which was already at most a second.

**The cost.** A full disk with nothing to free is looked at more often.

**The test** is `the_checkpointer_soon_tries_again_however_long_a_failed_step_took`.
