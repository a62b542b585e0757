# During an upgrade, a held plain write undid a reset through a new proxy

**Found by** independent testing.

**How it showed.** The nodes ran 0.2.0 and the proxy this release. A `SET` that the network had held replaced the value of a later reset.

**The cause.** A guess was sent to such a node with no epoch, even if its connection was bound to one.

**The fix.** It is sent with the connection's epoch.

**The cost.** None.

**The test.** `a_node_of_the_previous_format_is_given_the_callers_epoch_with_a_guess` in [direct/writes.rs](../enclave/core/tests/direct/writes.rs), with a mutation.
