# A connection from just before a reset undid it

**Found by** independent testing.

**How it showed.** A client connected, and wrote a mistaken version. The operator reset it within a second. Three seconds later the client sent the write again, and the mistake was back.

**The cause.** A connection was [bound](bug-connection-outlives-reset.md) to any era that its server saw in its first second. That was so that an idle proxy, which learns of a reset late, would not refuse a connection that came long after it.

**The fix.** A connection writes only in an era that its server knows to be older. A node tells a proxy the age of each era with its epoch, and a new connection's first write waits for that answer, unless the proxy has one from the last 0.4 s. Each delay makes an era seem younger, so an error only ends a connection.
`reset`, `erase`, `salvage` and `resume` return a second after their shards serve, by when the nodes have heard.

We did not bind a connection at its first write, since that write may be the one that was held. Nor did we keep each shard fenced for a second, which would be as safe but refuses readers.

**The cost.** Those commands take a second longer. The first write of a connection to an idle proxy takes one more round trip, or 0.4 s if the node that is asked has just died. A connection that comes between a reset and its server's news of it is closed once. The library's protocol has a new format.

**The test.** `a_connection_from_just_before_a_reset_writes_nothing_after_it` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and `nor_does_it_however_young_it_was` and the next in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs).
