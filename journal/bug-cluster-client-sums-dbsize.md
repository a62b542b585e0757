# A cluster client got a multiple of `DBSIZE`

**Found by** independent testing: `redis-cli --cluster check` reported 1,500 keys for 300.

**The cause.** Each node counts the whole cluster, and [no count suits both kinds of client](unknown-clients.md#what-a-node-counts-and-lists). We had missed that one refusal is enough to spoil a sum.

**The fix.** A node refuses `DBSIZE` to an address that has fetched its slot map since an hour before the connection was made. Going by the time of the command would forget a client that fetches the map once and lives for days. A proxy's map names only itself, so it always counts.

**The cost.** A plain client at such an address is refused too, such as `redis-cli --bigkeys`. So is redis-py's cluster client, which asks one node by default.

**What is left.** The sum is still wrong if no node that is asked remembers the fetch: the map came through a load balancer, its node has restarted or gone, or the client first connects to it an hour later. Passing the addresses between nodes would mend only the second. Refusing every `DBSIZE` at nodes would mend all, but refuses ordinary use with no fault. [A map with one primary](one-primary.md) mends it too, and was not kept.

`SCAN` is unchanged. Redis lets a scan repeat keys, and a refusal would stop programs that get a right answer today.

**The test.** `test_a_cluster_client_gets_no_multiple_of_the_count` in [test_scans.py](../testing/clients/test_scans.py), with redis-py and the redis crate. The one after it is expected to fail.
