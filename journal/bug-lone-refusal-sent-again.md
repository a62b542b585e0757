# Two cluster clients still sent refused commands again, out of order

**Found by** a reading of the libraries. Both were known issues.

**How it showed.** redis-py ends a piece of its pipeline before a large command. The first command then came alone, got the refusal with a space, and was sent again after a later read of its key. The redis crate got that refusal always.

**The cause.** We had kept [the tab](bug-resent-refusal-is-overtaken.md) from both, since it costs their plain clients the typed errors.

**The fix.** At a node, redis-py now always gets the tab. So does the redis crate, if a connection sends `PING` or `READONLY` before its first key, as both of its cluster clients do. At a proxy, redis-py gets it only inside a pipeline.

| Option | Verdict |
|---|---|
| The tab for everyone | Breaks every program that splits an error at a space, and every user of the redis crate, though most send nothing again |
| The tab only after a fetch of the map, at nodes too | Only one node knows of the fetch |
| At a proxy, the tab for every address that has fetched the map | Built first. All of a proxy's clients have one address, so one fetch by any program took `TryAgainError` from all the others |
| At a proxy, the tab for a connection that has sent `CLUSTER` or `COMMAND` | Built, and of no use. redis-py 8.2 sends each on a connection of its own, and its keys on a third |
| The tab for any connection that a cluster client which resends may own | Chosen |

**The cost.** Straight to the nodes, redis-py raises `ResponseError` in place of `TryAgainError` and `ClusterDownError`, and its cluster client no longer hides a brief fault. The redis crate's error code then runs on past the tab, also in a pool that pings new connections.

**What is left.** A program that gives no sign of being a library gets the space, so any repeat is its own doing. At a proxy, the connections of redis-py's cluster client send the same bytes as a plain client's, and get the tab only inside a pipeline. Its map has one node there, so a plain client loses nothing. [A new map can still split a pipeline](bug-new-map-splits-a-pipeline.md).

**The test.** `test_nor_does_it_when_the_first_command_arrives_alone` and the next in [test_pipelines.py](../testing/clients/test_pipelines.py), and two in [ordering.rs](../enclave/resp/tests/session/ordering.rs), each with a mutation.
