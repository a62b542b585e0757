# A list that was given up after a part failed the next

**Found by** independent testing of [replies in parts](bug-long-watch-never-answers.md).

**How it showed.** A client was given a part of a long reply, and then watched other keys on that connection. It got `TRYAGAIN` at once.

**The cause.** A connection remembered since when it owed the rest, and applied that time to whatever was watched next.

**The fix.** It also remembers one of the keys that it owes. The time runs on only for a list that has that key.

**The test.** `a_list_that_is_given_up_after_a_part_fails_no_other` in [long_watches.rs](../testing/sim/tests/scripted/long_watches.rs), with a mutation.
