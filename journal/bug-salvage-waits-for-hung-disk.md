# A salvage waited for a disk that hung

**Found by** independent testing.

**How it showed.** After a power cut, four nodes read their disks, and the fifth's reads hung. `pawl salvage` named that node and waited for it, though the other four were a write quorum.

**The cause.** A salvage waits for every replica that is loading, since the true disks may be the slowest. It did so even when the node had raised `disk-failing`, which it does once its load has made no progress for ten seconds.

**The fix.** It waits only for a load that is getting on. A disk that hangs is shown as left out, before the question is asked, and is not used even if it wakes later. That gives the host nothing new, since it could as well turn the node off.
A cut link to such a node no longer makes the command refuse either.
Independent testing then found that every command still waited for such a disk if any shard needed it for a write quorum. Now that shard is refused, the node is named, and the others go on.

**The cost.** With `--yes`, a true disk that stalls for ten seconds is left out, where it used to have ten minutes. A load that is slow but does get on still has those. That lost a write, so [`--yes` now refuses](consent-to-a-salvage.md), and only a typed yes leaves such a disk out.

**The tests.** `stragglers::a_salvage_does_without_a_disk_that_hangs_while_it_is_read`, and [`salvage_waits_for_hung_disk`](../testing/bugs/mended/salvage_waits_for_hung_disk.py) with a real node. [Another](../testing/bugs/mended/salvage_waits_for_another_shards_disk.py) has two shards.
