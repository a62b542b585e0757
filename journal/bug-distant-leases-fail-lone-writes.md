# With leases, lone writes between distant machines run out of time

**Found by** independent testing of [offers](offers.md). No release had it.

**How it showed.** Nine nodes have the default plan, with 97 ms between all machines. Of 36 writes of new keys through proxies, 14 failed in one run and 4 in another. None did with `--clone-safe`. No answer was wrong.

**The cause.** With leases, each peek, query and confirmation now waits for a round trip to the voters. Offers add their own round, and a limit's rounds in a quiet shard.
Such a write took 13 to 18 round trips, and a proxy's first took 19 or more, where 0.4.1 took 4 to 9. The deadline is still 1.8 s, unless the plan states a round trip.

**The fix.** The deadline must end before a stock client's timeout, so we traced the writes and took out waits.

| Change | Round trips saved |
|---|---|
| A relayed plain write raises the limit on its own replica's word, as a versioned one did | 2 |
| A versioned write gets no second copy while its node is alive and its rounds have not had their time. The copies had outbid each other | Up to 6 |
| A query that has asked the spare members goes on without them if the first ones answer after all | Up to 2 |
| A plain write waits at most 0.3 s for its peek | Up to 4 |
| A node dials the other members of its shards when its first direct client logs in | 2 to 4, once |

Most writes now take 11 to 13 round trips, and a connection's first up to 17. That leaves little room at 100 ms, above which the plan must state the round trip.

**Not tried.** The second query could leave with the limit's confirmation, which would save two more.

**The test** is [`distant_checks_fail_lone_writes`](../testing/bugs/mended/distant_checks_fail_lone_writes.py).
