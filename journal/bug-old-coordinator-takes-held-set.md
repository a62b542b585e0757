# During an upgrade, a held plain write undid a reset through a new proxy

**Found by** independent testing.

**How it showed.** The nodes ran 0.2.0 and the proxy this release. A `SET` that the network had held replaced the value of a later reset.

**The cause.** A guess was sent to such a node with no epoch, even if its connection was bound to one.

**The fix.** Such a write makes no guess, and peeks first. We first sent the guess with the connection's epoch. But an old node refuses that without naming the new epoch, so independent testing saw a proxy's plain writes refused without end after a reset.

**The cost.** One more round trip for a proxy's plain writes, while their coordinator runs 0.2.0.

**The test.** `a_write_that_is_bound_to_an_epoch_peeks_if_its_node_could_not_check_a_guess` in [direct/writes.rs](../tools/client-core/tests/direct/writes.rs), with a mutation.
