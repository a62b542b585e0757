# An `HSET` that was given up set its field after a later `HDEL`

**Found by** independent testing.

**How it showed.** A node was cut off as it stored a stock client's `HSET`, which ended `UNCERTAIN`. An `HDEL` at another node answered 0. After the network was mended, the field was there, for 24 keys of 24. A `SET` outlived a `DELIFEQ` in the same way.

**The cause.** A write that changes nothing stores a record only if it finds a reservation. Of a stock client's writes, only a conditional `SET` made one.

**The fix.** [Every write without a version reserves its proposal](reserve-every-write.md), which also gives the cost.

**The tests** are `no_write_outlives_a_later_one_that_found_nothing_to_remove` in [late_writes.rs](../testing/sim/tests/scripted/late_writes.rs), the seeds with partitions, and [`uncertain_hset_outlives_hdel`](../testing/bugs/mended/uncertain_hset_outlives_hdel.py).
