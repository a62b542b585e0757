# A full cluster grew by the deletes of keys that it lacked

**Found by** CI and independent testing. No release had it.

**How it showed.** At `--max-memory`, a `DEL` of an absent key never got `OOM`, and the nodes went on growing.

**The cause.** Plain tombstones had been exempted from the quota, since they are soon forgotten. But a client can make them faster than that.

**The fix.** A tombstone needs room like any other record, as in release 0.4.1. A `DEL` of a key that exists needs none. One of a missing key [now stores nothing](bug-idle-writes-fill-the-quota.md) at the quota, and says 0.

**The tests** are [`deletes_fill_the_quota`](../testing/bugs/mended/deletes_fill_the_quota.py), and `a_full_cluster_stores_no_delete_of_a_key_that_it_lacks` in [writes.rs](../enclave/core/tests/coordinator/writes.rs).
