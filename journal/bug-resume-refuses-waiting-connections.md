# After a resume, every connection that had waited for it had one write refused

**Found by** `pawl chaos all-five-empty --size full`, which failed on it. It was the price of [a fix](bug-undated-connection.md) of a wrong answer.

**How it showed.** 40,000 stock connections came back to their nodes during a planned stop. After `pawl resume`, thousands of requests a second got `TRYAGAIN`, and over 800 a second still did ten seconds later.
The scenario demands that its other 140 shards refuse nothing, and they refused 6,825 requests. Nothing was written by those, and no answer was wrong.

**The cause.** A node that had just started had seen no epoch. It took the first that it saw for one that a reset may have opened, so each connection that was older had its next write refused, and was closed.
We showed that with one connection, and infer it for the large run from the rate at which its refusals fell.

**The fix.** A connection is bound to an [era](../docs/protocol/epochs.md#resetting-a-register), which a reset changes. The ledger keeps it, the vouch names it, and members report it. A resume and a stop that is called off end no connection. Nor did a salvage, until [that proved unsafe](bug-restore-unbinds-writes.md#a-salvage-from-a-second-copy-of-the-folder).
Every server knows the era of a shard that has never been reset. A node saves the others in its state folder, and reads them before it listens.

We did not let a node infer that it had missed no reset from the kind of command that opened its first epoch, since any number of them may pass while it is cut off. Nor did we send the age of an era, which would rest on the operator's clock.

**The cost.** A report, a peek's reply, a write and the reply to its query each carry an era, which takes 8 or 12 bytes. A node has one more thread, and one more file once a shard has been reset. A plain `SET` that [the network holds](bug-held-set.md) can now land after a resume too.
A waiting connection is still closed once if it writes to a shard that has been reset, and its server was started without knowing that: a proxy, a node that is a notary only, or one whose disk is empty or older than the reset.
That server cannot tell the reset from one that came after the connection. Members of 0.2.0 report no era, so a new epoch that only they have shown ends connections as before.

**The test.** `connections_that_wait_for_a_resume_write_after_it_but_a_salvage_ends_them` and the test after it in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs), the last two in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and [eras.rs](../testing/sim/tests/scripted/eras.rs).
