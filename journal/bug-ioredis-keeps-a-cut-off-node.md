# ioredis failed a fifth of its rotations for as long as two links were cut

**Found by** independent testing.

**How it showed.** One node of five could not reach two of its peers, and the other four took every write. After 12 s, about 20 of 100 `PAWL.SET`s from ioredis's cluster client still got `TRYAGAIN`.

**The cause.** ioredis sends that command to any node that it knows, and [may no longer send a refused one again](bug-resent-refusal-is-overtaken.md). The node had left its peers' maps, but it kept its connections, and ioredis forgets a node only when its connection closes.
redis-py and node-redis stay with such a node too, until they next fetch a map.

**What we tried first.** The node closed its connections from ioredis when it found that it was cut off, and again after each write that it refused. No rotation then failed. But independent testing showed two worse failures, so we undid it.

| The fault | What followed |
|---|---|
| Two racks of three fall silent | ioredis was hung up on and refused a map, so it read none of the 62 keys of 100 that were still served |
| The same two links are cut, and ioredis is in plain mode | Each refused write closed the connection, and from 35% to 90% of the reads failed |

At any close, or any `MOVED`, ioredis also sends commands again in an order of its own. So no way of making it leave is safe.

**The fix.** The client need not leave. The node ranks the write and [hands it to a peer](../docs/protocol/late-writes.md#forwarded-writes) that says that it hears a write quorum. No connection closes and nothing is sent twice, so the order of commands is untouched.
It serves every client, and plain writes too. In the same cut none of 100 rotations failed, and neither fault of the table failed a read that the node could serve.

**The cost.** Peer format 9 has two more frames, and a node of release 0.2.0 is never a deputy. Such a write takes two more round trips. It is `UNCERTAIN` if its deputy dies or falls silent under it, where it would have been refused.
A node hands nothing on until it has lost its peers, which takes 1.5 s, nor for a shard that it cannot read.

**The tests** are in `tools/cli/tests/processes/delegation.rs`, `enclave/core/tests/coordinator/delegated.rs` and `enclave/node/src/peers/delegation.rs`.
