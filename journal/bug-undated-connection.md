# A held write undid a reset when the server could not date its connection or the epoch

**Found by** independent testing, and a reading of the code.

**How it showed.** A write that the network had held replaced what was written after a reset, although connections were [bound to epochs](bug-connection-outlives-reset.md). It did so if it was held together with the end of a TCP or TLS handshake,
if a proxy had never touched the shard, or if a node in a cluster of over 128 did not hold the shard.

**The cause.** A connection was dated from the end of its handshake, but a client may send before that has arrived. And a server that had seen no epoch bound its connections to none.

**The fix.** With TLS, a connection is dated from when it was accepted, since the client needs the server's answer before it can send. Without TLS, [the kernel is asked](../enclave/trust/src/tcp.rs) how long the handshake took.
If it has had to repeat its answer it cannot say, and the connection is taken to be as old as the process.

A server that has seen no epoch names epoch 1, which no reset opens, and any later one counts as new from when it is first seen. That alone is safe. The rest only keeps it from closing innocent connections:
a proxy asks one node for every shard's epoch while a new connection is young, and a node in a large cluster asks each node that it does not watch once in eight ticks. The proxy's question replaces its read of each shard after a refusal.

**The cost.** The project's only `unsafe` block outside the fuzz targets, since no crate that we use has `TCP_INFO`. Direct format 3 has one more call, which a proxy's thread makes at most once in 0.4 s, and only while connections arrive.
In a large cluster every node has a link for status to every other. [Some newer connections are closed once](../docs/clients.md#a-write-that-is-held-up), but only where a shard is past its first epoch.
Twelve connections each made 40 writes to 32 shards that had been resumed. None was refused, at a new proxy or at a node that had just restarted. With every node on 0.2.0, which cannot be asked, the proxy refused 40 of the 480.

**What it cannot do.** A load balancer that ends TCP makes a connection of its own, and the server can date only that one. TLS is dated from end to end. A kernel that has no `TCP_INFO`, or that answers with SYN cookies and no timestamps, tells nothing of the handshake.

**The test.** The scripts [`held_write_undoes_reset`](../testing/bugs/mended/held_write_undoes_reset.py) and [`unwatched_shard_takes_held_write`](../testing/bugs/mended/unwatched_shard_takes_held_write.py),
`an_epoch_that_is_first_seen_late_may_be_newer_than_the_connection` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and `nor_does_it_at_a_proxy_that_has_never_touched_the_shard` and the test after it in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs).
