# Watches failed for minutes after an outage

**Found by** independent testing of release 0.4.1.

**How it showed.** A proxy with 200,000 watches, 80 ms from its cluster, was cut off for 12 s. Its reads then worked at once, but every watch got `TRYAGAIN` for over a minute.

**The cause.** Its bookmarks had lapsed, so it read every key again. A shard was not polled until those reads had ended. That took longer than members keep a feed, so the next poll found no bookmark either.

**The fix.** Polls no longer wait for reads. A register that a poll names is in doubt until it has been read, and only its own watchers wait for that. So one pass is enough, and a short list is served at once.

In the same case that pass made 430,000 peeks, and the longer lists got errors for up to 10 s. So members now also keep a feed's older keys, within the shard's share of 64 MiB, and a watcher that returns reads only what has changed.
A feed ends when it no longer reaches back to the last position that it gave.

**The cost.** A shard that has been watched keeps its feed until that share is full. The memory is outside the quota.

**The tests.** `nor_after_its_watcher_was_cut_off_for_minutes` in [watches.rs](../testing/sim/tests/scripted/watches.rs), and `reading_everything_again_takes_one_pass_and_holds_up_no_short_list` in [long_watches.rs](../testing/sim/tests/scripted/long_watches.rs).

## What is still open

Feeds are in memory, and are of one epoch. So after a resume or a reset, after restarts that leave no read quorum of them, or after more writes than they keep, nothing says which registers have changed.
A list whose reads then take over 1.8 s must get an error, since silence would say that nothing has. `nor_does_it_fail_a_long_one` is expected to fail.
