# A reset failed if a disk went bad after a laggard was left out

**Found by** independent testing, in [the fix for a slow source](bug-slow-source-holds-up-commands.md). No release had it.

**How it showed.** One replica had fallen behind on a slow link, and another's disk hung or failed as the reset began again. In three runs of seven, `pawl reset` said that it had no write quorum, though the laggard and the other three were one. Nothing was lost.

**The cause.** To leave out a laggard can leave exactly a write quorum. When one of those raised its alarm, the attempt took itself for all that there was.

**The fix.** An attempt that has left out a laggard begins again in that case. The next one knows of the failing disk, and so keeps the laggard. If even that is no write quorum, the command fails as before.

**The cost.** The shard stays frozen while the laggard is copied over its slow link.

**The test** is `a_laggard_that_was_left_out_takes_the_place_of_a_disk_that_fails`, in `scripted/laggards.rs`.
