# An interrupted salvage spoilt the disks of a planned stop

**Found by** independent testing.

**How it showed.** After a planned stop, a salvage was begun by mistake and interrupted. `resume` then found no disk that matched, though four had.

**The cause.** The salvage wrote its union to every disk, with a stray record from a node that had missed the stop. A fence undoes only lifts.

**The fix.** Where a disk matches a stop that is on record, a salvage resumes from it. A union is made only when no disk in sight has anything to lose.

**The cost.** None is known.

**The test.** `mistaken_salvages::a_salvage_that_is_given_up_spoils_no_disk_that_matches_a_stop`.
