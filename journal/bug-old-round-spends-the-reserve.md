# A checkpoint spent the whole reserve, and the disk stayed full for good

**Found by** independent testing, once in 14 tries. A smaller disk then showed it every time.

**How it showed.** A disk of 64 MiB took 40 MB of data, and then most of it again. No call failed. The reserve ended at 0 to 60 KiB, and the node never served again, even after a restart.

**The cause.** A full disk writes a part of a checkpoint in the reserve's room, and gives that back by taking the same records out of the segments from before the round. This round had begun during the first import, so most of its records were in later segments. Part after part freed nothing, until there was no room to copy any large segment.

**The fix.** A round that has not given the room back begins again, if the log has had entries of its shard meanwhile. It then follows every segment. A part takes only half of what the reserve has beyond the largest segment, so the first part of the new round has room too.

Beginning again whenever the log has moved would be simpler. But each step frees room for a few more writes, so a large shard would keep going back to its start.

**The cost.** The reserve is a quarter larger than the largest segment, where it was an eighth.

**The test** is [`old_round_spends_the_reserve`](../testing/bugs/mended/old_round_spends_the_reserve.py).
