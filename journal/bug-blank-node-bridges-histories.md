# A node on an empty disk let a lost history into a restored cluster

**Found by** independent testing.

**How it showed.** After [a restore by clocks that were set back](dates-of-restores.md#a-restore-while-the-nodes-clocks-are-behind), a node of the lost history was rightly shunned. A restored node then restarted on an empty disk, and the whole cluster took the lost users, placement and leases.

**The cause.** Forks were checked only in the handshake. That node's manifest was the ancestor of both, so both sides linked up with it. It took the higher, and passed that over links that were already open.

**The fix.** A link remembers its peer's lineage, and ends when this node goes over to a fork of it. And for 10 s after it has had to refuse a fork, a node gives its manifest to no node of another history, so the empty one joins the side that serves.
We did not forbid that at all times, since after an ordinary power cut it is how a node with an old disk gets the manifest.

**What is left.** An empty node that meets the lost one before that has met any other joins it. It is then left behind too, and must be installed afresh, as `pawl status` says.

**The test.** [`blank_node_bridges_lost_history`](../testing/bugs/mended/blank_node_bridges_lost_history.py).
