# In a halt, a connection that was older than a reset was told to try again

**Found by** the audit's `reset`.

**How it showed.** A shard was reset, and later halted. The first write to it on a proxy's connection from before the reset got `TRYAGAIN`, where every other request got `CLUSTERDOWN`. Nothing was written.

**The cause.** Such a connection [may write nothing](bug-connection-outlives-reset.md), so it was refused before the shard was asked.

**The fix.** The node or proxy reads the key in place of the write, and passes a halt on. It does the same if the write itself has brought the news of the reset. The connection stays open through the halt, and is closed at its first write after it.

**The cost.** That refusal takes a read. None is made after a write that has taken over a second already, so the reply comes within the client's timeout.

**The test.** `in_a_halt_an_outdated_connection_is_told_of_the_halt_and_stays_outdated` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and `in_a_halt_such_a_connection_is_told_of_the_halt` in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs).
