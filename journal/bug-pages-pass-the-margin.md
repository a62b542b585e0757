# A full node did not count the pages that it had asked for

**Found by** CI, where [`full_node_grows_as_it_catches_up`](../testing/bugs/mended/full_node_grows_as_it_catches_up.py) once reached 74.9 MiB of the 74.8 allowed.

**How it showed.** A node with many cores that had missed deletes passed its quota by more than its margin and one shard.

**The cause.** [Its shards take turns](bug-full-node-stays-full.md) once the margin is used up. Until then each recovery loop asks for several pages at once, and all of those came on top. The more cores, the more loops.

**The fix.** The turns begin once the margin would be used up with the pages that are on their way. The script's margin ends at 67.8 MiB, and a shard has 4.4. With the threads of a node with 32 cores, it peaked at 70.2 to 73.2 MiB in four runs before, and at 69.7 to 70.3 in three after.

**The cost.** A page counts as full, so the turns may begin a little early.

**The tests.** That script, which shows it only now and then, and `pages_that_are_on_their_way_use_up_the_margin` in [memory.rs](../enclave/node/src/state/memory.rs).
