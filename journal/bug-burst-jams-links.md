# After a burst, a light load kept narrow links full

**Found by** independent testing of release 0.4.1.

**How it showed.** Five nodes on links of 100 Mbit/s took 600 writes of 4 KB a second, which is 23% of the links. 40 s after a burst of 2 s, the links were still about 90% full, and half the writes failed.

**The cause.** There were two loops.

- A coordinator sent a late store again as often as every 100 ms, into the link in which its first copy still waited. Each copy made other stores late.
- A write that ran out of time was left unsettled. Each second, every node began to finish up to 512 of those, on the heartbeat's links. That is up to 8 MB from each, so new writes ran out of time in turn.

**The fix.** A link [drops a copy of a store](../enclave/node/src/connection/owed_replies.rs) that it has taken and has brought no reply to. Only the link knows that it has lost nothing, so the coordinator's retries are unchanged. A sweep finishes only 64 KB of records, and begins at a random shard.

The first fix alone was enough at 100 Mbit/s: nothing failed from 10 s after the burst, with a load of 23% or of 45%. At 30 Mbit/s, two thirds of the writes still failed then. With both, none failed in the first 2 s.

**The cost.** Large abandoned writes are finished more slowly, about 16 of 4 KB a second by each node. A read still finishes one at once. Each store is also entered in a set on each link.

**The test.** [`burst_jams_links.py`](../testing/bugs/mended/burst_jams_links.py).
