# An import on busy cores left plain lines uncertain

**Found by** independent testing. It came with [the end of repeats](bug-import-repeats-doubtful-write.md), so no release had it.

**How it showed.** On starved cores, an import of 600,000 plain lines failed with 56 `UNCERTAIN`.

**The cause.** The library gave up on each after 2 s, which suits a Redis client's timeout. An import has no such limit.

**The fix.** An import gives the library 30 s for a write that may have been stored. It spends that on [inquiries](../docs/protocol/late-writes.md#writes-without-a-version), so the write still takes effect at most once.

**The cost.** If a shard goes down for good, its lines in doubt keep their places in the window for those 30 s.

**The test** is [`slow_import_leaves_doubt`](../testing/bugs/mended/slow_import_leaves_doubt.py).

## The replicas forgot sooner than the import gave up

That script then failed once in CI, on a quiet machine: 8 lines were `UNCERTAIN` after 4.2 s of the 30.

**How it showed.** It held in 175 runs as written, in which the flushes are slow for just over 3 s. We then drew that time at random. Of 11 runs with under 3.6 s none failed, and of 37 with over 5 s, 33 did.

**The cause.** An inquiry stores the attempt's value again under its own tag, and runs out of time after 1.8 s like any write. The next must trace that record back to the attempt, but replicas remember a record's parent for only 1 to 2 s. Once it had settled, no replica could tell, and that answer is final. We have this from the code and from a scripted run, and did not trace the real nodes.

**The fix.** An inquiry after a plain `SET` also succeeds if the newest record holds that value, from the same password. [The protocol](../docs/protocol/late-writes.md#if-the-coordinator-fails) says why that is safe.

| Option | Why not |
|---|---|
| Replicas remember for 30 s | It costs memory for every write, and a restart forgets all the same |
| An inquiry finishes the attempt under its own tag | Its promise has outbid that tag at any replica that lacks it |

With the fix, all 120 such runs held, 53 of them with over 5 s.

**A mistake in the fix.** It first read the newest record's value before it asked whether the write was an inquiry. So a `SET` of a `LOST` register that was outbid twice made its coordinator panic. Independent testing found that by reading, and no release had it. The test is `a_plain_write_mends_a_lost_register_though_it_is_outbid`.

**What is left.** A line is still in doubt if it is a delete, or if another client has changed the register with a condition and the replicas have forgotten that.

**The tests** are `a_plain_write_is_known_by_its_value_once_the_members_have_forgotten_its_attempt` and `no_other_write_is_known_by_its_value`, with four mutations.
