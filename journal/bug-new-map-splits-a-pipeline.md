# A new slot map split a redis-py pipeline, and its read overtook its write

**Found by** independent testing.

**How it showed.** Threads shared one cluster client during a rolling restart. A pipeline of `PAWL.SET` and `GET` on one key returned `OK` and then the retired version. The two had gone to different nodes, both of them well.

**The cause.** redis-py looks up each command's node in turn, and another thread had installed a new map in between. Any node serves any key. And slots were dealt by count among the live nodes, so one node's going or coming moved slots between the others too.

**The fix.** Each range of slots has an order of preference among its replicas, which only the placement decides. It goes to the first that is well. So a slot moves only from a node that goes, or to one that returns, or when the placement changes.

**The cost.** Maps are as before while every node is well. The others share an absent node's slots by turns and no longer by count, which can be less even.

**The test** is `a_slot_moves_only_when_its_own_node_goes_and_the_others_share_that_nodes_slots`, in [topology.rs](../enclave/resp/tests/session/topology.rs).

## What no server can mend

The moves that are left can still split a pipeline, so **this is still open**, and the same rolling restart still showed it after the fix. A node that returns must get its slots back, or after a rolling restart one node would have them all.

The node that gets the read sees a lone read of its own slot, before any node has seen the write. That is the same as a read that was sent first, so it must answer. All that is left is for the other node to refuse the write.
`MOVED` would not do, since the client then sends the write again, after the read. A final refusal would fail every write of a client whose map is old, and of every plain client, whose connection looks the same.

So wait for a write's reply before a command that depends on it, or use the proxy, whose map never changes.
`test_redis_py_keeps_a_pipeline_in_order_while_a_node_returns_to_the_map` in [test_pipelines.py](../testing/clients/test_pipelines.py) is expected to fail.
