# One failed read at a resume let a later salvage revive deleted keys

**Found by** independent testing. Release 0.4.1 has it too.

**How it showed.** A node failed to read one segment as it started for `pawl resume`, and then passed `/readyz/disk`. Keys were deleted and forgotten while another node was off. After a power cut, a salvage with both those disks intact brought all 50 keys back.

**The cause.** Every gathering [kept the unread files](bug-recovery-drops-unread-files.md). The next start replayed their values under a checkpoint that lacked the tombstones. So the disk matched no stamp, and lost its horizon.

**The fix.** Only a salvage keeps such files, and they are no longer replayed in their place. They only add records, and none at or below the shard's horizon. The same holds for files that appear after the start.

| Option for a salvage's files | Verdict |
|---|---|
| Give them up when the shard first forgets a tombstone | That needs a commit before each way of raising a horizon, and until then their old entries spoil a disk whose salvage was right |
| Hold their records apart until a `--redo` | The disk would always match, but no salvage could see that it has to ask |
| Add only the records above the horizon | Chosen, and the only one that was built |

**The cost.** A `resume` gives unread files up at once. Adding only the records above the horizon [lost writes](bug-erase-makes-redo-lose-mended-files.md), so they are now held apart after all, and the replica's report says that it has them.

**The tests** are [`failed_read_at_resume_revives_keys`](../testing/bugs/mended/failed_read_at_resume_revives_keys.py), `so_do_salvages_among_those_starts` in [the crash test](crash-test.md), and one in [unread.rs](../enclave/disk/tests/log/unread.rs).
