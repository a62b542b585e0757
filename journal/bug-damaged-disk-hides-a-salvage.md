# A damaged disk of a mistaken salvage outranked the right disks

**Found by** the simulator's check of buried versions, in seed 6998 under a mutation of plain writes, which only changed the schedule. It was not played on real processes.

**How it showed.** A salvage of old disks lifted version 1. The next had four right disks with version 2, and one damaged disk of the mistake. It asked only for `--accept-loss`, and then served version 1.

**The cause.** A salvage asks for `--redo` or `--no-redo` if some disk has missed a salvage that the latest disks have seen. A damaged disk names no epoch, so the right disks were the latest. Its records of a later epoch were taken all the same.

**The fix.** The disks that missed the salvage are compared with such a disk too. With `--redo`, version 2 wins.

**The cost.** The question is also asked if the damaged disk merely lacks a key that the others have. Each such disk takes one more comparison.

**The test** is `a_damaged_disk_of_a_mistaken_salvage_replaces_no_higher_version_unasked` in [objections.rs](../testing/sim/tests/scripted/objections.rs), with a mutation.

## Seed 6998

At `61d361b4`, with an unrelated mutation, that seed served a lifted version 1 though two disks had version 8. It was this bug: the only disk with the lift was damaged. With this fix alone added, the salvage asks.

The fix had left out a whole disk that has begun to recover from the mistake. That too has the lifts, under the stamp of an earlier epoch. The salvage now asks about any disk with records of a salvage whose epoch none names.
`nor_does_a_whole_disk_that_had_begun_to_recover_from_the_mistake` tests that.
