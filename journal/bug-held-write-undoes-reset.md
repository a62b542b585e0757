# A stock client's write that waited in a paused node undid a reset

**Found by** independent testing.

**How it showed.** A client sent a mistaken version to a paused node, timed out and left. The operator reset the register, and a later version was acknowledged. The node woke, and put the mistake back.

**The cause.** The node took what it found in its sockets for new requests. A pause between a write's query and its tag had the same effect.

**The fix.** A node or proxy [refuses a write that may have waited for over a second](../docs/clients.md#a-write-that-is-held-up). A coordinator takes a write's counter from the clock when it began, and chooses no tag after the deadline. So a write is ranked within 2.8 s of its arrival or never, and the documented timeout is 3 s.

This rests on the node's clock, and has to. A Redis command says nothing of when it was sent, and the server cannot ask. So a write that the network delays on a quiet connection is, byte for byte, a new write on that connection. Only the end of the connection gives it away, and we use that. It was not enough, so connections are now [bound to epochs](bug-connection-outlives-reset.md) too.

**The cost.** After a stall of over a second, waiting writes get `TRYAGAIN` even if their clients would have waited. So does a write that comes with a half-close after a second of silence. An idle worker wakes ten times a second.

**The test.** [late_writes.rs](../tools/cli/tests/processes/late_writes.rs), and `a_pause_during_its_query_does_not_raise_the_rank_of_a_write` in [coordinator/writes.rs](../enclave/core/tests/coordinator/writes.rs).
