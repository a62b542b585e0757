# An idle cluster refused the fifth scan through one proxy

**Found by** independent testing, twice.

**How it showed.** With eight programs scanning at once through one proxy, half of the calls got `TRYAGAIN too many requests are waiting`.

**The cause.** A call is 64 listings, and a node takes 256 from one connection. The client sent them all to one node, and took its refusal as final.

**The fix.** The client counts the listings that each node has not answered. The excess goes to another node, or waits in the client.

**The cost.** None that we know of.

**The test.** `no_node_is_sent_more_listings_than_it_takes`, in [deaths.rs](../tools/client-core/tests/direct/deaths.rs).
