# Two cluster clients still sent refused commands again, out of order

**Found by** a reading of the libraries. Both were known issues.

**How it showed.** redis-py ends a piece of its pipeline before a large command. The first command then came alone, got the refusal with a space, and was sent again after a later read of its key. The redis crate got that refusal always.

**The cause.** We had kept [the tab](bug-resent-refusal-is-overtaken.md) from both, since it costs their plain clients the typed errors.

**The fix.** At a node, redis-py now always gets the tab. So does the redis crate, if a connection sends `PING` or `READONLY` before its first key, as both of its cluster clients do. A proxy is the only source of its own map, so it does this only to addresses that [have fetched it](bug-cluster-client-sums-dbsize.md).

| Option | Verdict |
|---|---|
| The tab for everyone | Breaks every program that splits an error at a space, and every user of the redis crate, though most send nothing again |
| The tab only after a fetch of the map, at nodes too | Only one node knows of the fetch |
| The tab for any connection that a cluster client which resends may own | Chosen |

**The cost.** Straight to the nodes, redis-py raises `ResponseError` in place of `TryAgainError` and `ClusterDownError`, and its cluster client no longer hides a brief fault. The redis crate's error code then runs on past the tab, also in a pool that pings new connections.

**What is left.** A program that gives no sign of being a library gets the space, so any repeat is its own doing. A proxy that has restarted has forgotten the fetches, and gives redis-py the tab only inside a pipeline. [A new map can still split a pipeline](bug-new-map-splits-a-pipeline.md).

**The test.** `test_nor_does_it_when_the_first_command_arrives_alone` and the next in [test_pipelines.py](../testing/clients/test_pipelines.py), and two in [ordering.rs](../enclave/resp/tests/session/ordering.rs), each with a mutation.
