# ioredis failed a fifth of its rotations for as long as two links were cut

**Found by** independent testing. No release had it.

**How it showed.** One node of five could not reach two of its peers, and the other four took every write. After 12 s, about 20 of 100 `PAWL.SET`s from ioredis's cluster client still got `TRYAGAIN`.

**The cause.** ioredis sends that command to any node that it knows, and [may no longer send a refused one again](bug-resent-refusal-is-overtaken.md). The node had left its peers' maps, but it kept its connections, and ioredis forgets a node only when its connection closes.

**The fix.** A node closes its connections from ioredis once, when it finds that it is cut off. After that it closes one whenever it has refused a write on it for want of a quorum. It lets the client in again, so one that knows no other node can still read.

**The cost.** Writes that reach the node in the 3 s or so before it knows still fail, and so do the first on a connection that is opened later. As at any close, ioredis sends the commands that were on their way to nodes of its own choice.
redis-py and node-redis still stay with such a node until they next fetch a map, as they did in 0.2.0. redis-py opens a closed connection again and fetches none, unless the node also refuses its greeting, which would end the reads of a client that knows no other.

**The tests** are `a_node_that_cannot_write_though_its_peers_can_is_not_ready_and_leaves_their_maps` in `tools/cli/tests/processes/cuts.rs`, and `a_node_that_is_cut_off_hangs_up_on_ioredis_once_it_has_refused_a_write` in [ordering.rs](../enclave/resp/tests/session/ordering.rs).
