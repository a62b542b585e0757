# Between distant nodes, racing writes of one key run out of time

**Found by** the audit, on three cores. It is open.

**How it shows.** Two stock clients at each node write one key as fast as they are answered, with 70% `SET` and 30% `DEL`. These are single runs of 10 s, with no fault and no wrong answer.

| Cluster | 0.4.1 | `9dba4443` |
|---|---|---|
| Five nodes, 5 ms apart | 1,380 written | 478 written |
| Five nodes, 40 ms apart | 478 written | 89 written, 7 failed |
| Nine nodes with leases, 20 ms apart | 1,138 written | 52 written, 79 failed |

**The cause.** To give a true count, a `DEL` takes a promise, as a conditional write does. A `SET` that meets a promise takes one too, so that it hides nothing from the `DEL`.
The key's coordinators then take turns, and each turn is several round trips. A coordinator also outbids itself, since a held round looks only at the round that began last.

**An attempt that failed.** [The patch](patches/contested-registers.patch) applies to `50f54579`. A node whose write of a key is outbid forwards that key's next writes to the shard's first replica, where they share rounds.

| Step | Nine nodes, 20 ms apart |
|---|---|
| Forward once a write has been losing for 0.2 s | 110 and 143 written, 70 and 52 failed. A trace showed one node's rounds outbidding each other |
| Also hold a round for all those under way, for up to 0.9 s | 451 written and 32 failed, all in the first 4 s. With five nodes more failed than without the patch |
| Also forward once a write has been losing for 0.05 s | 44 written, 129 failed, and it never settled |

It probably stays slow because a forwarding node accepts no offer after half its deadline, and does not say so. Each such offer holds the next round up for 0.4 s, which makes that one late too. A next attempt should let a sender decline an offer.

**The test.** [`hot_key_starves_distant_writers`](../testing/bugs/hot_key_starves_distant_writers.py), which is expected to fail.
