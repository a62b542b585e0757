# A cluster client got a multiple of `DBSIZE`

**Found by** independent testing: `redis-cli --cluster check` reported 1,500 keys for 300.

**The cause.** Each node counts the whole cluster, and [no count suits both kinds of client](unknown-clients.md#what-a-node-counts-and-lists). We had missed that one refusal is enough to spoil a sum.

**The fix.** A node refuses every `DBSIZE`, and its error names the proxy and `INFO keyspace`. A proxy's map names only itself, so it counts.

| Option | Verdict |
|---|---|
| Refuse only the addresses that have fetched this node's map within an hour | Built first. The sum was still wrong if the map came through a load balancer, or its node had restarted. It also took a table of addresses, which [cost a proxy's plain clients their typed errors](bug-lone-refusal-sent-again.md) |
| [A map with one primary](one-primary.md) | Mends it, and was not kept |
| Refuse at every node | Chosen |

**The cost.** A plain client of a node is refused too, such as `redis-cli --bigkeys`. So is redis-py's cluster client, which asks one node by default.

`SCAN` is unchanged. Redis lets a scan repeat keys, and a refusal would stop programs that get a right answer today.

**The test.** `test_a_cluster_client_gets_no_multiple_of_the_count` and the next in [test_scans.py](../testing/clients/test_scans.py).
