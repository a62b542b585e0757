# A node that read through the notaries handed no write on

**Found by** independent testing of [the deputies](bug-ioredis-keeps-a-cut-off-node.md).

**How it showed.** A rack with two replicas lost its links to the other three, and every notary still heard everyone. A node of that rack served reads and kept its clients, but answered `TRYAGAIN` to 20 of 20 writes.

**The cause.** A write is ranked before it is handed on, which takes the register's floor. The search for that waited for a read quorum of replicas, although two notaries will do for a read.

**The fix.** If too few replicas are in reach, the floor comes from any members that could serve a read, and a notary's tag counts for it. [The protocol](../docs/protocol/late-writes.md#forwarded-writes) says why it cannot be too low, even with notaries of release 0.2.
The same 20 writes all succeed. We did not let the deputy find the floor and rank the write, since a write that was held up on its way would then outrank later ones.

**The cost.** Such a write waits for a round trip to the notaries. While enough replicas are in reach, no more members are asked than before.

**The tests.** [`notary_reader_hands_on_no_write`](../testing/bugs/mended/notary_reader_hands_on_no_write.py) plays the cut.
The three that call `find_floor` in [notary_quorums.rs](../testing/sim/tests/scripted/notary_quorums.rs) check the floor, with notaries of both releases, and one in [notaries.rs](../enclave/core/tests/coordinator/notaries.rs) checks who is asked.
