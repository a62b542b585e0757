# A stop gave up on a gathering that copied only values

**Found by** independent testing, before any release had it.

**How it showed.** Four replicas had only [bare tags](bug-values-without-a-disk.md), and narrow links. `pawl stop` failed with "no progress" after a minute, while they were copying the values from the fifth.

**The cause.** A fenced member counted a page as progress if it changed its digest, and a digest covers only tags.

**The fix.** A page that brings the value of a bare tag counts too. **It costs** nothing.

**The test** is `a_gathering_that_copies_only_values_shows_progress` in `enclave/core/tests/replica/lost.rs`.
