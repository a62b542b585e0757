# After one failed write, a shared connection's reads kept barring each other

**Found by** independent testing.

**How it showed.** A proxy's connection carried 2,000 overlapping `MGET`s a second. After one write had failed, 97% of them got `TRYAGAIN`, for over 12 s after the fault.

**The cause.** A barred command barred its other keys too, and [each bar had its own end](bug-bar-ends-at-the-wrong-place.md), so the new ones ended later.

**The fix.** They take the end of the bar that stopped the command. No bar outlives one that a real failure has set.

**The cost.** None.

**The test.** `a_bar_that_has_spread_to_other_keys_ends_with_the_first` in [ordering.rs](../enclave/resp/tests/session/ordering.rs), with a mutation.
