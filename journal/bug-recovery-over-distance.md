# Between distant nodes a recovery took far over 10 s, on idle machines

**Found by** independent testing.

**How it showed.** Relays lengthened the round trip between five nodes, and three replicas of a shard restarted with empty disks. The first write came after about 140 round trips for each 10,000 registers, though the values had 20 bytes.

**The cause.** A shard has one page in flight, and a page had at most 96 values or about 512 keys, however small they were.

**The fix.** A page now names that many for each 2 ms of the quickest round trip that the heartbeat has timed, up to 32 times as many. Its size in bytes stays about that of 96 of the largest values, so a narrow link meets no larger page than before.
A fetch that has no room for all its keys covers them in order, and the rest are asked for again. So it names [no more than are likely to fit](bug-long-fetch-sends-keys-in-vain.md). Nodes that are under 4 ms apart, and peers of release 0.2.0, use the pages that they did.

| Added round trip | Registers | Disks | First write before | After |
|---|---|---|---|---|
| 10 ms | 100,000 | Empty | 15.3 s | 3.7 s |
| 20 ms | 100,000 | Empty | 28.1 s | 3.9 s |
| 100 ms | 10,000 | Empty | 14.9 s | 2.4 s |
| 240 ms | 10,000 | Empty | 34.9 s | 4.7 s |
| 240 ms | 10,000 | 5% out of date | 10.9 s | 4.1 s |

Each figure is of one run.

**The cost.** Peer format 9 has one more kind of pull. Between distant nodes a page holds a shard's lock for more registers, and a move is paced by these longer pages.

**The tests** are in `enclave/core/tests/replica/distance.rs`.

## What that left

A shard was still copied at about 400 KB for each round trip. With 10,000 values of 4 KB and a round trip of 100 ms, the first write came after 12.4 s. More shards heal sooner, since each has a page in flight.
[`recovery_over_distance`](../testing/bugs/mended/recovery_over_distance.py) showed it, and holds now that [a transfer has many pages in flight](transfer.md). In its control the values are small.
