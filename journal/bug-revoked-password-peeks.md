# A revoked password could still peek

**Who found it.** Independent testing.

**How it showed.** Ten seconds after `pawl user remove` had succeeded, a connection that was already open read a value from a node whose links had been cut one by one.

**What caused it.** A peek asks no quorum. A login was checked by one read, and after that only the node's own guess that it was cut off stood in the way.

**How it was fixed.** The check is now a lease of 3 s from the start of any read that a quorum answers, and a revocation waits it out before it reports success. A node of 0.2.0 has no lease. So in a cluster that 0.2.0 planned, the command fails while any node is out of reach, until `pawl require-format` has ended the upgrade.

A host that slows a node's clock can stretch the lease. Without a clock, a node that is cut off cannot tell a peek that was sent before the revocation from one sent after it, so it would have to show no value by itself. Either every peek would wait for a quorum, which is a coordinated read and doubles the round trips, or values would be sent in shares that only a read quorum completes. Shares would not help while nodes still answer the library of 0.2.0, since a thief would choose that format.

**What that cost.** `remove` and `--finish` take 3 s longer. A node that is being peeked at makes one more read each second, and its first peeks after 3 s without a read wait for one. A node that can read no quorum refuses peeks after 3 s, even if its clients can reach one. A cluster without users pays none of this.

**Which test shows it.** `a_revoked_password_that_is_welcomed_by_a_node_with_an_old_list_gets_no_peek`, in `tools/cli/tests/processes/revocation.rs`, which used to demand that the open connection was answered.
