# `pawl status` advised a salvage for a shard that waited for its vouch

**Found by** independent testing.

**How it showed.** `pawl resume` or `pawl init` was killed after it had saved its vouch, and before it had sent it. `pawl status` said that too many nodes had restarted, and advised a salvage. A resume worked at once.

**Cause.** The vouch had spent the stop's digest, and members that have restarted remember no epoch. So the diagnosis saw neither a stop nor a frozen shard.

**Fix.** It advises a resume if those who wait for the ledger's vouch, with those who have had it, are a read quorum.

**Cost.** None.

**Test.** `a_resume_is_advised_if_one_was_cut_short_just_before_its_vouch`, in [`advice`](../tools/cli/tests/processes/advice.rs).
