# A fast clock ranked a `SET` that was given up above a later one

**Found by** independent testing.

**How it showed.** A node whose clock was a second ahead was cut off as it stored a stock client's `SET`. A later `SET` at another node was acknowledged and read back. After the network was mended, the key held the first value. It also happened with true clocks, if a fast one had once written the key.

**The cause.** Such a `SET` took its counter from the clock, and left no trace on the replicas that it had queried.

**The fix.** [Every write without a version reserves its proposal](reserve-every-write.md), which also gives the cost. The clock only seeds a bid.

**The tests** are `a_set_from_a_fast_clock_replaces_no_later_one` in [late_writes.rs](../testing/sim/tests/scripted/late_writes.rs), the seeds with partitions, and [`fast_clock_lets_closed_set_replace_later_one`](../testing/bugs/mended/fast_clock_lets_closed_set_replace_later_one.py).
