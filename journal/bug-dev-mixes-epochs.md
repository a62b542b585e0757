# `pawl dev` counted members that remembered different epochs together

**Found by** a reading of the code.

**How it showed.** One member is frozen in an old epoch, one serves in the latest, two have restarted, and the fifth is paused. `pawl dev` took the first two for a read quorum that remembers, so it would not wait for the fifth, and its stop would be refused.
We showed both verdicts in the simulator, and not with `pawl dev` itself.

**The cause.** It counted each frozen member that remembered any epoch.

**The fix.** It counts only those that remember the latest, as the stop does.

**The cost.** None.

**The test.** `eras::members_that_remember_different_epochs_are_not_counted_together`.
