# A stop's order to exit was obeyed after the resume

**Found by** independent testing.

**How it showed.** The operator's machine lost its link just as `pawl stop` had saved the digests. The command said that the nodes had exited. The link returned, `pawl resume` succeeded, and a write was acknowledged.
Then the operator's kernel sent the old orders again, and all five nodes exited with no stop on record. Only a salvage could bring the cluster back.

**Cause.** The order named only the process, and a resume needs no new process. And `stop` took a node that did not answer for one that had exited.

**Fix.** The order also names each shard's last ballot, and a node that knows of a higher one ignores it. A node that has agreed to exit obeys no more orders, or a host could slow its exit until it had taken part in the resume.
`stop` counts only a connection that is refused or closed as an exit. [The protocol](../docs/protocol/epochs.md#opening-an-epoch) has the argument, for every kind of order.

**Cost.** Peer format 9 has one more frame. `stop` repeats its order for ten seconds to a node that has gone silent, and then names it.

**What is still open.** A node of 0.2.0 is sent the old order, and a host can still hold that back. So can it an order from the `pawl` of 0.2.0.
The operator's sockets to such a node now drop what they have not sent when they close, which ends the case of an outage.

**Test.** [`late_orders`](../tools/cli/tests/processes/late_orders.rs), on real processes.
