# A node-redis cluster client that started as a node died never connected

**Found by** independent testing.

**How it showed.** A program called `connect()` in the half second before a silent node left the slot maps. The call neither ended nor reported an error until that machine was back, though four nodes served every shard.

**The cause.** node-redis waits for a connection to every node of its map. Our `reconnectStrategy` never gives up, and node-redis fetches a new map only for a node that it was once connected to.

**The fix.** [The settings](../docs/clients.md#libraries) put a deadline of 5 s on `connect()`, and make a new client when it passes. That leaves time to pass over a few silent addresses.
A `reconnectStrategy` that gives up would not do, since it also closes for good the connection to a node that will come back.

**The cost.** Such a start takes 5 s longer. By its source, a running client waits in the same way if a new map names a node that it cannot reach. The deadline on requests, which the guide already asks for, ends that.

**The test.** `test_node_redis_connects_although_its_first_map_names_a_dead_node` in [test_failover.py](../testing/clients/test_failover.py).
