# A node could miss that it was cut off, and keep its clients

**Found by** a reading of the code.

**How it showed.** A node's connections to its peers were reset, or it was cut off together with a node of another rack, or just after another cut. It refused every request, but kept its stock clients, answered `PING` and passed `/readyz`.
So neither a cluster client nor a load balancer left it.

**The cause.** A node [guessed who was to blame](stock-clients.md#who-is-cut-off), and took itself for cut off only when most nodes outside its rack had fallen silent together. `/readyz` asked only whether the node's own replicas and notaries served.

**The fix.** Blame does not matter. A peer that has owed an answer for 1.5 s is *lost*, whether it is silent or its link has failed. A node is cut off from each shard that it cannot read without its lost peers, and refuses that shard's requests at once.
If that is all of the shards, it hands out no map, fails `/readyz` and turns its clients away. At first half of them were enough for the first two, and [that was a mistake](bug-dead-shards-take-the-map.md). The old guess now only shortens the wait, and stops peeks.

Reading is the right test, since every write quorum meets every read quorum. While a node can read a shard, those across the cut cannot write it, and that shard's clients have nowhere better to go.
So with five replicas and a write quorum of four, two nodes that are cut off together stay in service, as they must if the other three are dead.
Only a peer that still hears both sides can do better, and its status says whom it hears. If that shows for 1.5 s that it can read or write what this node cannot, in half of the shards that are served, this node too hands out no map and fails `/readyz`. Its peers leave it out of their maps.
A node that can read any shard keeps the connections that it has, since those reads may be all that is left. A cluster client leaves it only when it next fetches a map, and until then [a peer makes its writes](bug-ioredis-keeps-a-cut-off-node.md).

**The cost.** A node whose peers are all dead, or have not started yet, closes its connections and answers `PING` with `LOADING` too. It could serve nothing before either.

**The tests** are in `tools/cli/tests/processes/cuts.rs` and `enclave/core/src/flow/timing/heartbeat.rs`. [`cut_off_node_keeps_clients`](../testing/bugs/mended/cut_off_node_keeps_clients.py) plays the three cuts on a real network.
