# A run whose start could not read every file

Such a run logs changes to the part that it loaded. The next start may read everything, and those changes then match no stamp. [The crash test](crash-test.md) showed it as soon as its excuse was taken out.

| Option | Verdict |
|---|---|
| Do not start until every file can be read | One bad sector would keep a node out for good |
| Let the first entry give up the unread files | A power cut during the recovery would lose what the disk had acknowledged |
| Fall back to the last stamp that matches | A host could drop a segment and have the disk pass for whole |
| Log nothing, and replace each shard by one atomic checkpoint | It needs room for a second copy of a shard, which `rewrite_jams_tight_disk` does not have, and no replica serves until all its data is written |
| Mark the run's segments, and let a small segment commit each shard | Chosen |

Only the last was built. A commit names the segments that the run built on, since the unread ones have no header to name them by.

Four details were not in the first design.

- A read can fail in the middle of a segment, and no later start could tell how far it had come. So the loader begins those shards again without it.
- A start that cannot read a commit takes that run's entries for uncommitted. It must not delete them, so a shard has no garbage until its own commit.
- A shrunken checkpoint still superseded segments for shards of which it had no entries, until it was deleted. The crash test found that, and it now forgets those shards.
- A rebuild after a lost file holds back every flush until it ends, and a commit waits for a flush. So a rebuild passes provisional shards over, and their commit demands another.

A gathering commits too. That of a salvage [keeps the records](bug-failed-read-at-resume-revives-keys.md) of the unread files, since `salvage --redo` may need them. [So does any later recovery](bug-recovery-drops-unread-files.md). A disk that fills in such a run [needs other ways to free itself](bug-unread-file-jams-full-disk.md).

**The cost.** After a failed read the load reads the folder twice, a recovery leaves nothing to a checkpoint, and each batch of recoveries waits for one more small file. Other starts pay nothing.
