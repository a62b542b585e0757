# ioredis fails a fifth of its rotations for as long as two links are cut

**Found by** independent testing. It is open: we built a fix, and undid it. It is the price of keeping ioredis's commands in order, which matters more.

**How it showed.** One node of five could not reach two of its peers, and the other four took every write. After 12 s, about 20 of 100 `PAWL.SET`s from ioredis's cluster client still got `TRYAGAIN`.

**The cause.** ioredis sends that command to any node that it knows, and [may no longer send a refused one again](bug-resent-refusal-is-overtaken.md). The node had left its peers' maps, but it kept its connections, and ioredis forgets a node only when its connection closes.

redis-py and node-redis stay with such a node too, until they next fetch a map, as they did in 0.2.0.

**What we tried.** The node closed its connections from ioredis when it found that it was cut off, and again after each write that it refused. No rotation then failed. But independent testing showed two worse failures.

| The fault | What followed |
|---|---|
| Two racks of three fall silent | ioredis was hung up on and refused a map, so it read none of the 62 keys of 100 that were still served |
| The same two links are cut, and ioredis is in plain mode | Each refused write closed the connection, and from 35% to 90% of the reads failed |

At any close ioredis also sends what was on its way to nodes of its own choice, in any order. What is left to try is a single close, and only on a peer's word that it does better. That would still have this last fault.

**What to do meanwhile.** Send a refused `PAWL.SET` again, which is safe and goes to a node that is drawn anew. Or use the proxy.

**The test.** `a_cluster_client_does_not_stay_with_a_node_that_cannot_write`, in `tools/cli/tests/processes/cuts.rs`, is expected to fail.
