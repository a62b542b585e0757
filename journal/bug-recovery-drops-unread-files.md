# A recovery gave up the unread files that a second salvage needed

**Found by** independent testing. No release had it.

**How it showed.** Four nodes could not read their files, and the operator salvaged with `--despite-unread-files`. After a rolling restart the files were mended. The next start deleted them, and `salvage --redo` served a retired value.

**The cause.** Any recovery [gave up the unread files](bug-unread-segment-revives-keys.md), even one from peers that had only the mistaken salvage's records.

**The fix.** When the operator rebuilds a shard in [a run that could not read every file](provisional-runs.md), the segments' headers say so, and each later such run passes that on. No recovery then gives up a file from before that run.

**The cost.** When those files are mended, the disk has both histories and matches no stamp, as in release 0.4.1. That [revived deleted keys](bug-failed-read-at-resume-revives-keys.md), and the rule is now narrower.

**The test** is [`recovered_checkpoint_drops_unread_files`](../testing/bugs/mended/recovered_checkpoint_drops_unread_files.py).
