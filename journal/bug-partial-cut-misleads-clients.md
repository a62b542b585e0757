# A rack that was partly cut off misled the library, and versioned writes were refused

**Found by** independent testing.

**How it showed.** Nine nodes were in three racks, and one rack lost its links to four or five of the other six. Proxies still reached every node. Some `PAWL.SET`s that began in the next 4 s got `TRYAGAIN`, though the two whole racks took every write.

**The cause.** A node of that rack still hears somebody outside, so at first it does not call itself away, and it says that the sound nodes are. The client believed the node that had replied last,
and preferred one that had just refused it to one that was said to be away.

**The fix.** When a coordinator is late or refuses, the client sounds the replicas that it calls away. One that has replied since it was accused, and does not call itself away, comes before a node that has failed the client.
An older reply counts for nothing, so a node that dies is still left as soon as advice says so. And among nodes that have not failed the client, advice still decides, since it is usually the cut rack that is accused.

Six proxies each sent about 20 `PAWL.SET`s a second. In 15 cuts, 32 writes failed before the fix, and none after it. In 24 cuts that were drawn at random, under reads and both kinds of write, 5 failed before and none after, and no read failed.

**The cost** is a peek at each accused replica. A dead one is sent only one.

A plain `SET` has only one copy, so it still fails if it goes to such a node before that has given up on its peers, or if that node can neither read the shard nor [hand the write on](bug-ioredis-keeps-a-cut-off-node.md). In those 24 cuts, 132 of 4,936 failed before, and 96 of 5,073 after.

**The tests** are `a_write_that_is_refused_tries_the_nodes_that_the_refusers_call_away` and the three after it, in [writes.rs](../tools/client-core/tests/direct/writes.rs).
