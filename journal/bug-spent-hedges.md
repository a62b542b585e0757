# A quiet client that had spent its hedges failed reads in a later outage

**Found by** independent testing.

**How it showed.** A stall of 0.3 s used up a proxy's hedges. Later two replicas went silent, and about one proxy in ten waited 1.8 s and failed a read, with three replicas serving.

**The cause.** Those proxies had asked both dead nodes. A node is silent only once another has answered, and they asked no other.

**The fix.** Once a peek has waited 0.9 s, a client that is hearing nothing [sounds](bug-burst-of-rotations.md) one more replica. The reply makes its hedges free. We first sounded after 200 ms, and a simulated crowd then failed too many requests after a stall.

**The cost.** Such a read takes about a second. A client that nobody is answering sends one more peek to each replica.

**The test.** `a_client_that_has_spent_its_hedges_finds_that_all_whom_it_asked_are_dead`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
