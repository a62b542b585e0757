# A distant replica sent its keys over and over

**Found by** independent testing of [the longer pages](bug-recovery-over-distance.md).

**How it showed.** A replica was 80 ms from its peers, with a narrow uplink, and its shard's values had 4 KB. It recovered in 79 s where release 0.2.0 took 6, and with long keys it had not finished after 101 s.

**The cause.** A fetch named up to 3,072 keys, its page had room for about 96 values, and the other keys were sent again in the next. One such pull could outlast the patience for its page.

**The fix.** A fetch names as many keys as the records of the last page suggest will fit, and they take no more bytes than 96 of the longest keys.

The first case then took 5.2 s, and the second 16.6 s, where release 0.2.0 took 14.1 s beside it. Each figure is of one run.

**The cost.** The first fetch of a transfer is a short one. Small values with long keys take more round trips than they did, though never more than from near by.

**The test.** `a_distant_replica_sends_no_larger_pulls_than_a_near_one_can_and_hardly_more_in_all` in [distance.rs](../enclave/core/tests/replica/distance.rs).
