# A write that the network had held undid a reset

**Found by** independent testing, twice.

**How it showed.** A stock client sent a mistaken version into a cut, timed out and closed. The operator reset the register, and a later version was acknowledged. The cut was mended, the client's kernel sent the write again, and the mistake was back. The end of a pipeline that had waited in the client's kernel for a paused node did the same.

**The cause.** We judged a write's age by [stalls and silences](bug-held-write-undoes-reset.md) at the server. These writes came after neither.

**The fix.** A write is younger than its connection, so a connection [writes only in the epoch that it began in](../docs/protocol/epochs.md#opening-an-epoch). The node or proxy names that epoch in each write, and the coordinator checks it. So a server that has missed the reset is safe too. We did not let a reply renew the epoch, or keep the connection after one refusal: TCP sends the rest of a held pipeline only after the first part has been acknowledged, with any delay.

A connection's first second is free, since its client cannot have given up on anything yet. Otherwise a new connection to an idle proxy would be refused for a reset of last week. [Three cases were left](bug-undated-connection.md), and were mended later.

**The cost.** After a `reset`, `resume` or `salvage`, each older connection that writes to such a shard gets `TRYAGAIN` and is closed. The commands behind that write are refused, or lose their replies. A server that took a newer connection up just after a stall may do that once to it too.
Since [a later fix](bug-resume-refuses-waiting-connections.md), only a reset does this.

**The test.** `a_connection_that_is_older_than_a_reset_writes_nothing_after_it` in [late_writes.rs](../tools/cli/tests/processes/late_writes.rs), `a_connection_writes_only_in_the_epoch_that_it_began_in` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), and `a_write_is_not_ranked_in_a_later_epoch_than_its_caller_allows` in [direct/writes.rs](../tools/client-core/tests/direct/writes.rs).
