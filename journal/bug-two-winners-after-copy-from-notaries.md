# Two values got OK for one version if a move copied from the notaries

**Found by** independent testing.

**How it showed.** Two writes raced for version 5 just before a move reached Joint, and version 6 followed. The new replicas could not reach the old ones, and copied the notaries. The loser, whose node had stalled, then got `OK` too.

**The cause.** A replica may say who won a version only above the counters of the records that it cannot remember. A new replica takes that bound from the members that it copies. Each replica kept the bound while it checked a record against its promises, and a notary checks none. So notaries reported that there had been no versioned record.

**The fix.** Every member raises the bound as it stores a record. Any read quorum has a holder of each complete record, so the bound no longer depends on who is copied. A recovery never did, since it uses the limit, which notaries store. It costs nothing. The loser is now `UNCERTAIN`, as it is after a copy from replicas.

**The test.** `a_replica_that_has_copied_the_notaries_does_not_say_who_won_before` in [doubts.rs](../testing/sim/tests/scripted/doubts.rs).
