# A revoked password could still peek

**Who found it.** Independent testing.

**How it showed.** Ten seconds after `pawl user remove` had succeeded, a connection that was already open read a value from a node whose links had been cut one by one.

**What caused it.** A peek asks no quorum. A login was checked by one read, and after that only the node's own guess that it was cut off stood in the way.

**How it was fixed.** The check is now a lease of 3 s from the start of any read that a quorum answers, and a revocation waits it out before it reports success. A node of 0.2.0 has no lease. So in a cluster that 0.2.0 planned, the command fails while any node is out of reach, until `pawl require-format` has ended the upgrade.

A host that slows a node's clock can stretch the lease. Without a clock, a node that is cut off cannot tell a peek that was sent before the revocation from one sent after it, so it would have to show no value by itself. Either every peek would wait for a quorum, which is a coordinated read and doubles the round trips, or values would be sent in shares that only a read quorum completes. Shares would not help while nodes still answer the library of 0.2.0, since a thief would choose that format.

**What that cost.** `remove` and `--finish` take 3 s longer. A node that is being peeked at makes one more read each second, and its first peeks after 3 s without a read wait for one. A node that can read no quorum refuses peeks after 3 s, even if its clients can reach one. A cluster without users pays none of this.

**Which test shows it.** `a_revoked_password_that_is_welcomed_by_a_node_with_an_old_list_gets_no_peek`, in `tools/cli/tests/processes/revocation.rs`, which used to demand that the open connection was answered.

## Without a clock

With the clock of a cut-off node stopped, the command said "for good" and an open connection went on reading. Since that node cannot know, the command must wait for it. So it now succeeds only once every node that is not retired has shown the new list, and exits with 3 until then.
A process that has the list has logged the password out, and a later one checks each new login by a quorum. `a_revoked_password_that_is_welcomed_by_a_node_with_an_old_list_gets_no_peek` demands that exit code.

## A node that is retired or replaced

The command cannot wait for a retired node, which may be gone for good, nor for a second copy, which it cannot see. With its clock stopped, either went on showing what it had held. Leases ended that, since every reply waits for a check.

Without leases, a reply now waits for a quorum's answer to a read that began after it, and leaves only if its password is still good. That read brings any confirmed revocation, and a retired node gets no answer. A worker begins one read for all the replies of a turn.

We meant to remove the 3 s as well. But the voters' links carry no list of users, so with leases a node that the command has not reached would then answer for as long as it passed its checks.

**What that cost.** In a cluster with users and no leases, a read through the library or the proxy takes a second round trip, between the nodes. A node that can read no quorum refuses peeks at once, and not after 3 s.

**Tests.** [`slow_clock_keeps_peeks`](../testing/bugs/mended/slow_clock_keeps_peeks.py), and `a_node_shows_nothing_to_a_peek_that_came_after_its_peers_fell_silent`.
