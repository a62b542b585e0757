# A password's rotation left a proxy's writes uncertain

**Found by** independent testing of release 0.4.1.

**How it showed.** Sixteen clients sent `HSET`s through a proxy that was 20 ms from the nodes. Three rotations left 43 of them `UNCERTAIN`, with no fault.

**The cause.** A node refused the calls that it had in hand from a revoked password, and hung up. Writes that were still on their way got no reply. The library also went on sending writes on a connection that it was keeping open for earlier ones.

**The fix.** A node goes on refusing until the client hangs up, or for the 10 s that any stranger has. The library sends no more writes under a password that it knows to be revoked, and closes each such connection once its writes have ended.

A write may still get `TRYAGAIN` at that moment.

**The tests.** [`rotation_leaves_writes_uncertain.py`](../testing/bugs/mended/rotation_leaves_writes_uncertain.py), and `every_write_that_is_on_its_way_at_a_revocation_is_refused_cleanly` in [direct.rs](../enclave/resp/tests/session/direct.rs).
