# A write that overlapped a reset was acknowledged and never stored

**Found by** independent testing.

**How it showed.** With a slow clock at its coordinator, a `PAWL.SET` through a proxy got `OK` just after a reset, and the register kept the reset's version.

**The cause.** The announced query was from before the reset, and the peek from after it. The node called the write stale by the old version, which the client took for one that had just replaced its own.

**The fix.** A write that names an epoch is refused if its query is of any other, and not only of a later one.

**The cost.** None that we know of. The client sends it again.

**The test.** `a_query_from_before_a_reset_does_not_answer_a_write_from_after_it`, which went when [announced writes did](one-node-reads.md).
