# `pawl status` advised a resume that a cut would hold up

**Found by** independent testing.

**How it showed.** After a planned stop, two nodes were cut off from the other three. `pawl status` named the cut, but its remedy was to run `pawl resume`, which waited for a minute and failed.

**The cause.** It tried the first step of a resume without the broken links, and looked only for a refusal. Under such a cut the procedure waits, since the links may mend.

**The fix.** Before it advises `resume`, `init` or `salvage`, it asks that procedure whether a write quorum could gather across the links. If not, it says to mend them first. A resume that is run all the same still waits its minute, and then names the cut.

**The test** is `status_does_not_advise_a_resume_that_a_cut_would_hold_up`, in [cuts.rs](../tools/cli/tests/processes/cuts.rs).
