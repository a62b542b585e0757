# With leases, lone writes between distant machines run out of time

**Found by** independent testing of [offers](offers.md). It is open, and 0.4.1 does not have it.

**How it shows.** Nine nodes have the default plan, with 97 ms between all machines. Of 36 writes of new keys through proxies, 14 failed in one run and 4 in another. None did with `--clone-safe`. No answer was wrong.

**The cause.** With leases, each peek, query and confirmation now waits for a round trip to the voters. Offers add their own round, and a limit's rounds in a quiet shard.
Such a write took 13 to 18 round trips, and a proxy's first took 19 or more, where 0.4.1 took 4 to 9. The deadline is still 1.8 s, unless the plan states a round trip.

**Why it is open.** The default deadline must end before a stock client's timeout of 2 s. No fix has been tried.

**What to try.**

- Save rounds. A quiet shard's write stores a limit, confirms it and only then queries. A coordinator could raise the limit ahead of time in shards that were lately written.
- Send at once a reply that only refuses a promise, if it can be shown that no answer rests on it.

**The test** is `testing/bugs/distant_leases_fail_lone_writes.py`, which is expected to fail.
