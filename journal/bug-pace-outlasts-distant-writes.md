# When the network slowed, the links' pace used up a write's time

**Found by** independent testing.

**How it showed.** 240 ms were added to the round trip between five nodes and a proxy, by delaying each packet. In the next 20 s, 35 of 129 versioned writes ended `UNCERTAIN`.

**The cause.** For 10 to 20 s, a node takes an added delay for a queue. A busy link holds its frames for as long as the queue is, up to 100 ms, and a write has six such hops. That added about half a second.

**The fix.** A node that sheds nothing sets a pace of 25 ms at most. A surge is shed once its queue is that long, so a longer one that sheds nothing may be only a delay. In the same trial, none of 150 writes then failed.
With the proxy beside the nodes, the median write fell from 1.2 to 1.4 s to under 0.9 s.

**The cost.** If a network's limit on packets falls under the usual load, links save fewer packets until the nodes begin to shed. The simulated crowds pass as before, but only one of them lowers a limit, and of one node. It has not been tried on the narrowed crowd.

**What is left.** With notaries, 2 of 215 writes still ended `UNCERTAIN`, both in the first 5 s. We did not trace them.

**The test** is `a_delay_that_sheds_nothing_leaves_a_distant_write_its_time`, in [advice.rs](../enclave/core/src/flow/timing/advice.rs). It checks only the pace.
