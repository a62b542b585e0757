# A salvage revived an earlier release's revoked write without listing it

**Found by** a reading of the code, when [the listing](lasting-revocations.md#what-a-salvage-asks-about) was built.

**How it showed.** A write reached one disk, the shard dropped it, and its password was revoked. If the write was from before release 0.4, a salvage with that disk served it, and asked nothing.

**The cause.** Those releases recorded neither authors nor revocations, and only records of a revoked password were listed.

**The fix.** A record with no author is listed too, if a read quorum lacks it and only unstamped disks have it. An upgrade from those releases opens an epoch, which is what stamps a disk, so a stamped disk has no such write that was dropped.
Nothing is listed if the list of users has only ever grown. The same change stopped listing the writes that the salvage would drop anyway.

**The test.** `scripted/revivals::a_write_with_no_author_is_listed_unless_a_stamped_disk_has_it`, and the one after it.
