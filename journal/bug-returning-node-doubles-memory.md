# A node that had missed deletes took twice its quota as it recovered

**Found by** independent testing.

**How it showed.** While a node was off, clients deleted its keys and wrote as many new ones, and its peers forgot the tombstones. With a quota of 224 MiB, its recovery took 403 to 511.

**The cause.** A recovery keeps what its disk had until it concludes, and all the shards recovered at once. What it had copied was not counted.

**The fix.** A recovery counts both sets. Once the margin is spent, shards take turns, as they do in a catch-up. The peak was then 303 MiB.

Turns do nothing for a node with one shard. So where its witness lacks a key, a recovery now replaces the cached value by a tombstone at that witness's horizon, as a catch-up does. With one shard the peak was 243 MiB.

Shards that will shrink get the turn first. A member that gathers without trusting its own disk takes turns too. It leaves its cache as it is, since others may be copying that.

**The cost.** A node whose data is past its quota recovers one shard at a time. A recovery logs one more entry for each key whose delete it has missed.

**Still open.** A resume does not count the values on an old disk that it has replaced by newer ones of the same keys.

**The tests.** [`returning_node_doubles_memory`](../testing/bugs/mended/returning_node_doubles_memory.py), `a_recovery_frees_the_values_that_its_witness_has_forgotten_before_it_concludes` and `shards_that_shrink_go_before_those_that_grow`.
