# An interrupted salvage spoilt the disks of a planned stop

**Found by** independent testing.

**How it showed.** After a planned stop, a salvage was begun by mistake and interrupted. `resume` then found no disk that matched, though four had.

**The cause.** The salvage wrote its union to every disk, with a stray record from a node that had missed the stop. A fence undoes only lifts.

**The fix.** Where some disks match a stop that is on record and others differ, a salvage refuses, unless it is given `--despite-stop`. The first fix resumed in its place, [which lost writes](bug-salvage-chooses-disks.md).

**The cost.** The operator has to choose. A salvage with that flag still spoils the disks for a resume.

**The test.** `the_operator_chooses_between_a_disk_that_matches_a_stop_and_those_that_differ` in `processes/rollback.rs`.
