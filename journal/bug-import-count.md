# An import that stopped had written more than it said

Found by independent testing. It said 17,677 registers, and 19,461 were there.

**Cause.** At its first fatal error it forgot the writes under way, which took effect all the same.

**Fix.** It awaits and counts them, and names those in doubt. A write stays in doubt even if a later attempt is refused.
A dry run of `--restore changed` also said "differs" of a register that it would delete, and now says that.

**Cost.** A failing import ends up to one deadline later.

**Test.** `an_import_that_stops_at_the_quota_counts_all_that_it_wrote` and `a_dry_run_of_a_restore_says_what_it_would_delete`.
