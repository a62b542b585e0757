# redis-py forgot the addresses that it was given

**Found by** independent testing.

**How it showed.** Three of five nodes were down for a moment. Long after they had come back the other two went down, and every read of a redis-py cluster client failed, though three nodes served.

**The cause.** By default redis-py replaces the addresses that it was given with those of its latest slot map. Pawl's map names only live nodes, and Pawl never says `MOVED`, so the client did not learn that the others were back.

**The fix.** [The settings](../docs/clients.md#libraries) include `dynamic_startup_nodes=False`, for `redis.asyncio` too.

**The cost.** For each new map the client first tries the addresses that it was given, and a silent one costs it the timeout for connecting. It is not stranded when all of them have been retired, since redis-py 8.2 then asks the nodes of its last map.

**The test.** `test_redis_py_falls_back_on_an_address_that_it_was_given_and_that_its_map_lacks` in [test_failover.py](../testing/clients/test_failover.py). The one after it takes away every node that the client was given.
