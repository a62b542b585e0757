# A full disk with an unreadable segment never freed itself

**Found by** independent testing. No release had it.

**How it showed.** A running node's disk filled, and one segment gave `EIO`. The node took no more writes, though a fifth of its files was garbage.

**The cause.** Memory is ahead of a full disk's log, so its checkpoints are made from the segments. That failed at every try.

| Option | Verdict |
|---|---|
| Take the segment for damaged | If the error passed and the power failed, its records would be lost |
| [Prune](bug-unread-file-jams-full-disk.md) the other segments | Kept, but the script still failed: the outranking records were in the bad segment |
| Also prune by the records in memory that are not in the queue | Built, and taken out. The script still failed when the bad segment was itself the garbage |
| Flush the queue into the reserve's room | Chosen, for when pruning frees nothing |

**The fix.** The disk goes on counting as full during that flush, so the queue stays empty. Memory then equals the log, and a checkpoint reads no segment.

At first each failed read also ended the round, so under steady writes the disk kept filling. An earlier script, whose disk could fill in the middle of a checkpoint, also jammed once in 47 runs. That was not traced. The round now goes on, and the present script held in 18 of 18.

**What is left.** If nothing can be pruned and the queue is larger than the reserve can spare, the disk stays full until a read succeeds or some room is freed. The bad segment may have the last acknowledged record of a key that is in the queue, and memory no longer has that record. So the segment cannot go before the queue is flushed, and the queue has no room until it goes.

**The tests** are [`bad_sector_jams_full_disk`](../testing/bugs/mended/bad_sector_jams_full_disk.py), and `a_full_disk_frees_itself_though_a_segment_cannot_be_read` in [the crash test](crash-test.md).
