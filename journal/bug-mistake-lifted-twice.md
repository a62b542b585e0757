# A retired version that was lifted twice outranked the right disks

**Found by** independent testing, and for the last two ways a reading of the code.

**How it showed.** A salvage on old disks was followed by a stop, a resume and another salvage. The right disks were then found, and one disk of the mistake outranked four of them.
The same happened if the second salvage was abandoned. And after two mistakes, the record of the second yielded to that of the first, and not to the right one.

**The cause.** A record remembered only the epoch before its last lift. After two lifts that was the mistake's epoch, so the right record was too low to be a rival. Undoing the second lift left no mark at all.
And nobody looked for the rivals of a rival.

**The fix.** A record that is lifted again also keeps the epoch in which it was written, through any number of lifts. Rivals are judged against that, and a salvage looks until it finds no more.
The epochs in between are not needed: only the last lift can be one that is abandoned, since every fence undoes those before anything is lifted again.

Three ways that need no new format were reasoned through, and each is wrong.

- To remember only the first epoch. Undoing an abandoned lift would then undo one that was vouched for too, and a version that clients had read could go back.
- To lift no record twice. A lower version from an epoch between the two salvages could then outrank it, which is what a lift is there to prevent.
- To let any higher version be a rival. The version that a reset replaced would come back, within the bound.

**The cost.** Such a record has four more bytes, and is copied without them for each read. We did not measure that. A salvage that finds a rival lists the differing buckets once more.
With 100,000 registers that all had rivals, and eight nodes of the debug build on four busy cores, one took 6.0 s, where those without rivals took 1.1 to 1.3 s.

Release 0.2.0 would take the new bytes for part of the value. So they are in no answer to a coordinator or a client, and are taken out of the pages on a link of format 8.
A segment that has such a record has disk format 4, which 0.2.0 refuses. Every other segment is still written in format 3, so that a node can go back during an upgrade. Digests cover only tags, and are as they were.
A record that has passed through 0.2.0 has lost its first epoch. If some members have it and others do not, a salvage that meets a rival may have to be run twice.

A disk of a mistake can [bring back a version that was reset](bug-mistaken-salvage-outranks.md#what-cannot-be-mended). That used to end, by the same accident, once the reset's record had been lifted twice. Now it does not.

**The tests.** In `scripted/mistaken_salvages.rs`: `nor_do_they_after_further_salvages`, `a_rival_that_another_mistake_lifted_yields_in_its_turn`, and `any_series_of_mistakes_ends_with_the_highest_version_that_a_disk_has`,
which draws its salvages and their disks from seeds. The simulator checks every answer for the new bytes, and [every salvage](../testing/sim/src/world/buried_versions.rs) for a version that it has buried.
Its seeds seldom get that far. With no rivals at all, seed 13,507 failed. With only the first epoch taken out, none failed in twenty minutes, where the drawn scripts fail at their 88th. `testing/bugs/mended/mistake_lifted_twice.py` has real nodes and disks.
