# A sick shard made a node refuse pipelines for healthy ones

**Found by** independent testing of release 0.4.1.

**How it showed.** Over 128 clients sent deep pipelines to a node that had room for them. One request waited for a shard that was down, and the node then refused the pipelines.

**The cause.** Any one outcome that took 0.4 s was taken for overload, for 3 s.

**The fix.** An overload slows everything that comes. So a slow outcome counts only if it is no failure, and nothing that came with it or after it was served promptly. Shedding begins after more than 128 of those.

**The test.** `a_sick_shard_is_no_overload` in [shedder.rs](../enclave/node/src/connection/shedder.rs).
