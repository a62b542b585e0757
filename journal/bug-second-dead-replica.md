# A client that had met many stalls failed reads when two replicas died

**Found by** independent testing of [an earlier fix](bug-spent-hedges.md).

**How it showed.** After a dozen stalls of 0.5 s, two replicas of five froze, and 7 to 11 of 40 quiet proxies failed a read.

**The cause.** The 0.9 s after which a client sounds a replica, and after which a hedge can be free, began anew each time that a peek turned to another replica. If that was dead too, the time ran out.

**The fix.** They count from the start of the peek, and a hedge that is made after that asks every replica that is left.

**The cost.** None that the simulated crowds show.

**The test.** `a_client_that_has_met_many_stalls_finds_the_last_replicas_in_time`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
