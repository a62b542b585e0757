# Watches failed for minutes after an outage

**Found by** independent testing of release 0.4.1.

**How it showed.** A proxy with 200,000 watches, 80 ms from its cluster, was cut off for 12 s. Its reads then worked at once, but every watch got `TRYAGAIN` for over a minute.

**The cause.** Its bookmarks had lapsed, so it read every key again. A shard was not polled until those reads had ended. That took longer than members keep a feed, so the next poll found no bookmark either.

**The fix.** Polls no longer wait for reads. A register that a poll names is in doubt until it has been read, and only its own watchers wait for that. So one pass is enough, and a short list is served at once.

The pass itself remains. In the same case it made 430,000 peeks, and the errors ended within 10 s.

**The test.** `reading_everything_again_takes_one_pass_and_holds_up_no_short_list` in [long_watches.rs](../testing/sim/tests/scripted/long_watches.rs).
