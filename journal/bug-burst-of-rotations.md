# One frozen node left most of a batch of rotations uncertain

**Found by** independent testing.

**How it showed.** An otherwise quiet proxy had 100 `PAWL.SET`s under way when their coordinator froze. From 66 to 90 of them ended `UNCERTAIN`. By the same cause a scan, which is 64 listings, failed.

**The cause.** A hedge is free only once a node is known to be dead, and only an unanswered peek shows that. The node had answered the writes' peeks. The budget paid for 16 second copies, and after that the client sent nothing and so learnt nothing.

**The fix.** When a relayed call is late and its hedge is withheld, the client *sounds* that node and one other: it peeks at the empty key, and uses the reply only as a sign of life. The silence then shows within a few tenths of a second. We first sounded every late coordinator. That doubled the failed requests of a simulated crowd after a stall, so a call that can be hedged does without.

**The cost.** A client that is out of hedges sends each node at most ten more peeks a second. No format changed.

**The test.** `a_coordinator_that_dies_with_more_writes_than_the_budget_has_hedges_fails_none` and `nor_does_one_that_dies_with_a_scan`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
