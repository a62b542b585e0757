# A node that had once stalled failed requests when it died

**Found by** independent testing.

**How it showed.** One node of five stalled for 1.1 s, was well for 15 s, and then lost power. Reads and versioned writes through quiet proxies waited 1.8 s and got `TRYAGAIN`, though four nodes served.

**The cause.** The stall was the connection's first round trip, so it was believed in full. The time after which a reply is late then stayed above the request's deadline for about a dozen peeks, and no hedge was ever due. The newest reply from any node had the same effect, however old it was.

**The fix.** A node's mean, and a reply that is more than 1.8 s old, count for at most 0.4 s. Only a recent reply can make a client more patient than that. We first tried a limit of 0.9 s on everything. That made a simulated crowd hedge into its own backlog: its p99 after a stall was 206 ms, and not 9.

**The cost.** A node that takes over 0.4 s while others are fast is hedged, within the budget.

**The test.** `a_stall_long_ago_does_not_make_a_request_wait_for_a_dead_node` and `nor_for_two_that_are_all_that_it_has_asked`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
