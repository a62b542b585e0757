# One unread file lifted the log's limit for a whole run

**Found by** independent testing. No release had it.

**How it showed.** With seven nodes, 200 ms flushes and 8 MiB of data, the segments reached 112 MiB. With no unread file they reached 30 MiB.

**The cause.** The log has no limit while a shard is [provisional](provisional-runs.md). Shards that the node does not hold counted too, and those never commit.

**The fix.** Only the shards that it holds count. The segments then reached 29 MiB.

**The test** is [`failed_read_lifts_log_limit`](../testing/bugs/mended/failed_read_lifts_log_limit.py).
