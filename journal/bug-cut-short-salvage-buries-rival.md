# A salvage that was cut short overwrote the right disks

**Found by** a reading of the code.

**How it showed.** In a scripted run, a salvage had four right disks and one of [a mistake](bug-mistaken-salvage-outranks.md). The power failed while it gathered. The next salvage had the same five disks, and served the retired version.

**The cause.** Each member logged the mistake's record as soon as it had copied it, since its tag was the higher. The right record was put back only at the end, from memory.

**The fix.** In a salvage, a member keeps a record off its disk if that has a higher version of the register, until it has looked for every rival. A record that it logs sooner has both the higher tag and no lower version, so it is a rival wherever the one that it replaces was.

**The cost.** Those records are logged together at the end of the gathering.

**The test.** `mistaken_salvages::a_salvage_that_is_cut_short_leaves_the_right_disks_their_versions`.
