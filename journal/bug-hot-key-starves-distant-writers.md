# Between distant nodes, racing writes of one key run out of time

**Found by** the audit, on three cores.

**How it shows.** Two stock clients at each node write one key as fast as they are answered, with 70% `SET` and 30% `DEL`. These are single runs of 10 s, with no fault and no wrong answer.

| Cluster | 0.4.1 | `9dba4443` |
|---|---|---|
| Five nodes, 5 ms apart | 1,380 written | 478 written |
| Five nodes, 40 ms apart | 478 written | 89 written, 7 failed |
| Nine nodes with leases, 20 ms apart | 1,138 written | 52 written, 79 failed |

**The cause.** To give a true count, a `DEL` takes a promise, as a conditional write does. A `SET` that meets a promise takes one too, so that it hides nothing from the `DEL`.
The key's coordinators then take turns, and each turn is several round trips. A coordinator also outbids itself, since a held round looks only at the round that began last.

**An attempt that failed.** A node whose write of a key was outbid forwarded that key's next writes to the shard's first replica, where they share rounds.

| Step | Nine nodes, 20 ms apart |
|---|---|
| Forward once a write has been losing for 0.2 s | 110 and 143 written, 70 and 52 failed. A trace showed one node's rounds outbidding each other |
| Also hold a round for all those under way, for up to 0.9 s | 451 written and 32 failed, all in the first 4 s. With five nodes more failed than without the patch |
| Also forward once a write has been losing for 0.05 s | 44 written, 129 failed, and it never settled |

**The fix** builds on that attempt. Traces showed what it had lacked.

1. The writes already under way went on duelling. They are now handed over too. One that has stored an attempt stops bidding, and learns its fate from any replica's settled record.
2. A held round took no more writes once it was 0.2 s old, if a busy peer had lengthened its timer. Each later write then began a round of its own, and outbid the rest.
3. A forwarding node accepted no offer after half its deadline, and did not say so. Each such offer held the round for 0.4 s. It now accepts for as long as five round trips remain, and otherwise declines.
4. A round that had been outbid bid again over its own node's next one. It now waits for that to store.

The first replica must not become a single point of failure. A write that it fails, or that is there when it falls silent, goes to the next with an inquiry.
Independent testing found that 47 of 50 writes still failed while its link lost only large packets. A peer that lets a write time out [and stays silent](bug-hot-key-splits-after-a-stall.md) is now passed over for a minute, which [`hot_key_stays_with_sick_replica`](../testing/bugs/mended/hot_key_stays_with_sick_replica.py) checks. The writes that find that out still fail, and so do some if it stutters.

| Option | Why not |
|---|---|
| Always forward changes | Every conditional write would take two more round trips and depend on another node |
| A replica gives out turns | A turn takes three round trips with leases, so the wait grows with the number of nodes |

**The cost.** A contested key's write takes two more round trips, until its node has had none of that key for two deadlines. Each has a line in two audit logs.

**The tests** are [`hot_key_starves_distant_writers`](../testing/bugs/mended/hot_key_starves_distant_writers.py), [`hot_key_outlasts_its_first_replica`](../testing/bugs/mended/hot_key_outlasts_its_first_replica.py), and `pawl-sim races`, whose nodes now forward too.

## What is still open

Nodes learn of a contest only by losing. If all begin at once in a quiet shard, a first write may raise the limit, bid, lose, learn its fate, and only then be forwarded. With leases that is about 30 round trips, so at 40 ms and more some run out of time.
[`sudden_hot_key_fails_distant_writes`](../testing/bugs/sudden_hot_key_fails_distant_writes.py) shows it.
