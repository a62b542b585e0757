# A salvage repeated an erasure in shards that it had never reached

**Found by** independent testing, as a suspicion. A scripted run confirmed it.

**How it showed.** An erasure was cut short, and a resume put it in force in some shards while it reopened the rest. A later `--redo` erased live registers from those too.

**The cause.** The ledger kept erasures by epoch, and a command gives all its shards the same one.

**The fix.** Each erasure has its shards.

**The test.** `scripted/objections::an_erasure_is_repeated_only_in_the_shards_that_it_reached`.
