# An import on busy cores left plain lines uncertain

**Found by** independent testing. It came with [the end of repeats](bug-import-repeats-doubtful-write.md), so no release had it.

**How it showed.** On starved cores, an import of 600,000 plain lines failed with 56 `UNCERTAIN`.

**The cause.** The library gave up on each after 2 s, which suits a Redis client's timeout. An import has no such limit.

**The fix.** An import gives the library 30 s for a write that may have been stored. It spends that on [inquiries](../docs/protocol/late-writes.md#writes-without-a-version), so the write still takes effect at most once.

**The cost.** If a shard goes down for good, its lines in doubt keep their places in the window for those 30 s.

**The test** is [`slow_import_leaves_doubt`](../testing/bugs/mended/slow_import_leaves_doubt.py).
