# After a failed read at the start, a tight disk never freed itself

**Found by** independent testing. No release had it.

**How it showed.** A node was away while all the data was written again. Its disk had room for 2.2 times the data, and one read failed at its start. None of its replicas ever served.

**The cause.** A [provisional](provisional-runs.md) shard had no garbage and got no checkpoint, and its commit waited for a flush that needed room. The limit on the log's size could hold such a recovery back in the same way, on a disk of any size.

**The fix.** The log has no limit while a shard is provisional. A full disk *prunes* its segments: it takes out each record that a later one outranks, and what checkpoints supersede. That leaves what a start would load as it was. If there is still no room for a shard both as it was and as it is being recovered, that shard is committed early, and gets checkpoints.

We did not retry the read instead, since that does nothing for a bad sector.

**The cost.** In the script, on a debug build and shared cores, the node was ready after 4 to 18 s. With no failed read it took 0.8 s.

**What is left.** From an early commit until that shard's recovery ends, a power cut leaves it matching no stamp, as in release 0.4.1. With no room for both states, and a part of the old one unreadable, the only other choice is never to serve. Pruning can do the same if the unread file is the commit of an earlier run, which itself could not read the outranking record.

**The tests** are [`unread_file_jams_full_disk`](../testing/bugs/mended/unread_file_jams_full_disk.py), two in [the crash test](crash-test.md), and one in [unread.rs](../enclave/disk/tests/log/unread.rs).
