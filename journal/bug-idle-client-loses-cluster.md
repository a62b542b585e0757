# An idle client lost the cluster when every node was replaced

**Found by** a reading of the code, and shown by independent testing.

**How it showed.** Five nodes were added and the five old ones retired while a proxy had no requests. It answered `TRYAGAIN` from then on, though its own folder named the new nodes.

**The cause.** A node gave the new addresses only to a client that asked about a shard that had moved. A client looked for a map only at the nodes that held replicas when it last heard, and at the addresses that it had read at its start.

**The fix.** A node gives the addresses to all its clients as soon as it learns of an added node. A client whose search for a map has failed tries those as well, and any that its folder has gained. The folder is all that can help a client that was cut off throughout.

**The cost.** `pawl add` costs each node one packet for each library that is connected. Those [now leave a millisecond apart](page-window.md#a-move). No format changed.

**The test.** `a_client_that_is_idle_while_every_node_is_replaced_finds_the_new_ones` and `a_client_that_no_old_node_could_tell_finds_the_new_ones_in_its_folder`, in [library.rs](../tools/cli/tests/processes/library.rs).
