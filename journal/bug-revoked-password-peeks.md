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

**What is still open.** The command cannot wait for a retired node, which may be gone for good, nor for a second copy, which it cannot see. Either can show what it held when it was cut off, all of which the password could have read at that time.
A limit on the peeks in one lease would need no clock, but would only shorten the leak, and would stall busy readers on a slow network. It takes an enclave with a clock that the host cannot slow.
[`slow_clock_keeps_peeks`](../testing/bugs/slow_clock_keeps_peeks.py) is expected to show it, with a retired node.
