# One unread file lifts the log's limit for a whole run

**Found by** independent testing. It is open.

**How it shows.** With seven nodes, 200 ms flushes and 8 MiB of data, the segments reached 112 MiB. With no unread file they reached 30 MiB.

**The cause.** By a reading of `ad2c6fdc`, `Census::take` counts shards that the node does not hold as provisional, and those never commit.

**Untried.** Lift the limit only for shards that the node holds.

**The test.** [Its script](patches/failed_read_lifts_log_limit.py) is not in CI.
