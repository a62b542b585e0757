# The asyncio cluster client never left a node that was cut off

**Found by** independent testing. A fifth of the keys failed with `BusyLoadingError` for as long as the cut lasted.

**Cause.** Such a node answers a greeting with `LOADING`. redis-py's blocking cluster client then fetches the map again, but its asyncio client only raises the error. Our tests of failover left that client out.

**Fix.** The connection class in `examples/pawl_tls.py`, which that client needs anyway, turns the error into a plain `ConnectionError`. A node could hang up on the greeting instead, but a redis-py program's `ping()` would then never see the `LOADING` that the manual promises.

**Test.** Those in [test_failover.py](../testing/clients/test_failover.py) now include this client.
