# An early commit let a salvage revive deleted keys

**Found by** independent testing. Release 0.4.1 revives the keys too.

**How it shows.** One node is off while 350 keys are deleted and forgotten. Another restarts on a nearly full disk, and cannot read its newest segments. The power fails, and the files come back. The other three disks are rolled back.
`salvage --yes` shows the full disk as `MAY BE INCOMPLETE`, succeeds, and brings all 350 keys back. It did so in 6 of 7 runs, and in neither of two whose disk had room.

**The cause.** A shard whose last readable stamp had no horizon was [committed early](bug-unread-file-jams-full-disk.md#no-room-for-both-states). If its first horizon was in an unread segment, it then matched no stamp, and lost that horizon.

**A fix that failed.** We trusted only a stamp that was later than every unread segment. Independent testing broke that in two ways.

- A shard that truly had no horizon took its peers' at the end of its recovery, and dropped its tombstones. A power cut before the real commit left it with neither. All 620 deleted keys came back, in 3 of 5 runs.
- The order came from the files' names, which may be anything.

**The fix.** No shard is committed early. A power cut always leaves it as it was, or as it has been recovered.

**The cost.** A disk that is below the stated size, and has an unreadable file, can stay full in a recovery. `unread_file_jams_full_disk` therefore has [a larger disk](loosened-tests.md#changed-with-the-latest-fixes).

**The tests** are `a_power_cut_leaves_a_shard_whole_though_the_disk_has_no_room_for_it_twice` and the two that follow it, in [the crash test](crash-test.md). The first was expected to fail before.
