# `PAWL.SCAN` failed on a large shard, and many scans stalled a node

**Found by** independent testing.

**How it showed.** On a slow machine, a scan of 500,000 keys of 490 bytes under one tag got `TRYAGAIN` at its default count. With 300,000 and three cores, the node hung up on its client instead.
And 360 scans at once, which are 23,000 listings, held up other reads for 0.86 s and had one refused.

**The cause.** A call's 64 listings all ran at once and shared one deadline, and the call failed if any of them did. Nothing else bounded them, so they filled the links and took the places of reads and writes.
A reply that was built in time could be longer than the whole budget for slow clients.

**The fix.** A coordinator [runs eight listings of a shard at once](../enclave/core/src/coordinator/listings.rs). The rest wait apart from other requests, for 1.4 s or so, and the calls take turns. If the replicas are known to be gone, they are refused after 0.4 s like any request.
One that has waited too long is told that the node is busy only if the shard is still answering. At first one answer was enough for that, which the simulator found at seed 414481.
A call gives the buckets before the first that failed, up to about 4 MiB of keys, and its cursor says where to go on. It fails only if its first bucket does. The connection's next call asks for no more than that one got.
The library's `keys` asks again for the buckets that were late, for as long as others are answered.

**The cost.** A call of 64 buckets takes eight round trips between nodes, where it took one. A library of release 0.2 fails its `keys` if 64 buckets take more than that 1.4 s, where it had 1.8. Each of the 360 scans now gets its first buckets, and the slowest read took 0.03 and 0.07 s in two runs.
A bucket that took over 1.8 s was [mended later](bug-bucket-outlasts-the-deadline.md).

**The tests.** Those in [listings.rs](../enclave/core/tests/coordinator/listings.rs), the two of a scan that ends early in [commands.rs](../enclave/resp/tests/session/commands.rs),
and the script [`scan_of_a_large_shard`](../testing/bugs/mended/scan_of_a_large_shard.py).
