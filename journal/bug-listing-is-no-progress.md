# A salvage's listing counted as no progress

**Found by** a reading of the code.

**How it showed.** In a scripted run, a member listed all of a source's records and reported no progress. The operator's command gives up after a minute of that, which a large shard on a narrow link can take.

**The cause.** A page counted only if it changed the union. No page of a look for rivals does, and nor does one from a source that is behind.

**The fix.** A page also counts if it leaves fewer buckets to list than any attempt at that source has had. So a listing that keeps timing out and beginning again still comes to count as none.

**The cost.** None that we know of.

**The tests.** `a_look_that_finds_no_rival_shows_as_progress` and `a_look_that_keeps_beginning_again_does_not`, in `scripted/mistaken_salvages.rs`.
