# A full cluster refused to grow, or to replace a machine

**Found by** independent testing.

**How it showed.** Nine nodes were at their `--max-memory`. An empty node with room was added, and `pawl retire` of the one that it replaced said that "shards would move to node 3, where memory is full".
Two new nodes and a `pawl rebalance`, which is the runbook's remedy for that alarm, were refused in the same way.

**The cause.** The planner knew nothing of quotas. For the sake of even shares it gave a seat to an old node, and the check of the finished plan then refused it all.

**The fix.** If a plan would overfill a node that has shards already, that node is marked as full and the plan is made again. A full node takes no seat to even out shares, and fills a vacant one only if no other node does as well for the shard's racks.
The command is still refused if the plan then overfills a node. So it is if a new node lacks room for its share, since that node was added to take it.

**The cost.** The shares may stay less even, and the command names the nodes that it passed over. Each node that is found to be full may cost one more planning.

**The test.** [`full_cluster_cannot_replace`](../testing/bugs/mended/full_cluster_cannot_replace.py), and `full_nodes_are_given_no_seat_while_a_new_node_can_take_it` in [the planner's tests](../tools/operator/src/moves/planner/tests/mod.rs).
