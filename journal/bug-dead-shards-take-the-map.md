# Once half of the shards were down, stock clients lost the other half too

**Found by** independent testing. No release had it.

**How it showed.** Ten nodes held two shards, and four nodes of one were killed. No node then answered `CLUSTER SLOTS` or passed `/readyz`, though the other shard was whole. So no cluster client could start, and a load balancer had no node left.

**The cause.** A node that could not read half of the shards [took itself for cut off](bug-cut-off-node-keeps-clients.md), with no sign that any other node did better.

**The fix.** A node that can read any shard keeps its map and stays ready. It yields only to a peer that it hears and that says it does better, in half of the shards that either serves, or to a sudden silence of all other racks, as in 0.2.0.
Nor does a node that can write some shard advise its clients that it is away, or take the shards that it does not watch for lost.

**The cost.** A small side of a cut that can still read a few shards stays ready and hands out maps, as in 0.2.0, unless it is one rack and the cut is silent. It refuses the other shards at once.
No rule can mend both. That side sees just what the last survivors of an outage see, and those must keep their clients.

**The tests** are `the_nodes_that_are_left_stay_ready_and_hand_out_maps_while_they_can_read_any_shard` in `tools/cli/tests/processes/cuts.rs`, and `a_node_that_can_read_any_shard_keeps_its_clients` and the one after it in `enclave/core/src/flow/timing/heartbeat.rs`.
[`small_side_keeps_clients`](../testing/bugs/small_side_keeps_clients.py) is expected to show the cost. In its control the side that is cut off can read nothing.
