# Slow stores made a node refuse a light load

**Found by** independent testing and by CI, in the first build of [time to store](time-to-store.md). No release had it.

**How it showed.** With two disks that took 250 ms to flush, a node refused 70% of 300 writes a second. With nodes 60 ms apart, it refused half of them for 8 s after a stall had ended.

**The cause.** The node took any slow store for a full link, and held the writes under way to about 32. It also remembered one stall for 13 s.

**The fix.** The small admission applies [only to a burst or a backlog](time-to-store.md#only-in-a-backlog), and not to writes whose queries are prompt. A stall is remembered as at most half a deadline, which fades in 5 s.

**The tests** are `writes_that_come_a_few_at_a_time_are_not_held_back` and `a_burst_goes_on_for_as_long_as_its_queries_come_back_at_once` in [admission.rs](../enclave/core/tests/coordinator/admission.rs), [`slow_disks_throttle_writes`](../testing/bugs/mended/slow_disks_throttle_writes.py) and [`stall_throttles_distant_writes`](../testing/bugs/mended/stall_throttles_distant_writes.py).
