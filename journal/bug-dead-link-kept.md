# A client that only relayed kept a dead connection

**Found by** independent testing, twice.

**How it showed.** A proxy that only listed keys, or a library with `Config::only`, was cut off for 30 s. It failed for another 21 to 24 s after the network was mended.

**The cause.** A connection is replaced when it has owed a reply for long, and only peeks counted as owed. So the client waited for TCP to send again, which can take two minutes.

**The fix.** A read or a listing that ends unanswered [sounds](bug-burst-of-rotations.md) the nodes that it waited for. A write already peeks at a coordinator that has been late.

**The cost.** One peek for each node that lets a request run out of time.

**The test.** `a_connection_that_carries_only_relayed_calls_is_found_silent`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
