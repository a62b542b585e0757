# A node that had missed deletes took twice its quota as it recovered

**Found by** independent testing.

**How it showed.** While a node was off, clients deleted its keys and wrote as many new ones, and its peers forgot the tombstones. With a quota of 224 MiB, its recovery took 403 to 511.

**The cause.** A recovery keeps what its disk had until it concludes, and all the shards recovered at once. What it had copied was not counted.

**The fix.** A recovery counts both sets. Once the margin is spent, shards take turns, as they do in a catch-up. The peak was then 303 MiB.

**The cost.** A node whose data is past its quota recovers one shard at a time.

**The test.** [`returning_node_doubles_memory`](../testing/bugs/mended/returning_node_doubles_memory.py).
