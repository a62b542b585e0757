# Nothing limited the number of nodes

**Found by** the fuzzer, and by independent testing.

**How it showed.** A welcome from node 65,535 made a client take 13 MB, and the fuzzer had been told to skip it. `pawl plan --nodes 16385` wrote 20 GB in its first minute.

**The cause.** A client's tables are indexed by node, and each node's folder lists all the nodes.

**The fix.** A cluster may have 4,096 nodes, counting retired ones. That is more than 16,384 shards can use at five for each node. A plan is refused before it makes any key, a manifest when it is read or signed, and a welcome, route or advice when it is decoded. The fuzzer skips nothing.

**The tests.** `a_welcome_names_no_node_beyond_the_limit`, and a case in [succession.rs](../tools/plan/tests/plan/succession.rs).
