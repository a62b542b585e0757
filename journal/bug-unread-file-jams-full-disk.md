# After a failed read at the start, a tight disk never freed itself

**Found by** independent testing. No release had it.

**How it showed.** A node was away while all the data was written again. Its disk had room for 2.2 times the data, and one read failed at its start. None of its replicas ever served.

**The cause.** A [provisional](provisional-runs.md) shard had no garbage and got no checkpoint, and its commit waited for a flush that needed room. The limit on the log's size could hold such a recovery back in the same way, on a disk of any size.

**The fix.** The log has no limit while a shard is provisional. A full disk *prunes* its segments: it takes out each record that a later one outranks, and what checkpoints supersede. That leaves what a start would load as it was.

[Retrying the read](bug-passing-read-faults-keep-node-out.md) came later. It does nothing for a bad sector.

**The cost.** In the script, on a debug build and shared cores, the node was ready after 4 to 18 s. With no failed read it took 0.8 s.

## No room for both states

A disk with no room for a shard both as it was and as it is being recovered waits for room. For a time it committed such a shard *early*, so that it could have checkpoints. A power cut then left the shard matching no stamp, which cost it its horizon.

Both cannot be had with these stamps. The old state's digest is of each key's highest tag, over the files that were read and the one that was not. Nobody knows which keys that one has, so the check needs every old tag, and with small values those are most of the old state.

| Option | Verdict |
|---|---|
| Never commit early | Chosen at last. With 40 MB of data, disks of 72 to 85 MiB had not served after 15 s in three layouts, where they had taken 3 to 7 s. The script at 85 MiB stayed full in 1 of 18 runs |
| Keep the old tags without their values | Not built. It frees nothing if the values are small |
| Commit early only if the shard has no horizon | Built, and taken out, since a salvage [still revived keys](bug-early-commit-misses-unread-horizon.md) |

A disk of [the stated size](../docs/deployment.md) has room for both states. The crash test is expected to show that a smaller one stays full.

Pruning can also spoil a stamp, if the unread file is the commit of an earlier run, which itself could not read the outranking record.

**The tests** are [`unread_file_jams_full_disk`](../testing/bugs/mended/unread_file_jams_full_disk.py), two in [the crash test](crash-test.md), and one in [unread.rs](../enclave/disk/tests/log/unread.rs).
