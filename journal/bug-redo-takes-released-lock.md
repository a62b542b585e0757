# A redone salvage took a lock that had been released

**Found by** independent testing of [offers](offers.md).

**How it showed.** A proxy's `SET NX` reached one disk and ended `UNCERTAIN`. After a salvage without that disk, `DELIFEQ` said 0. `salvage --redo` with the disk then brought the lock back.

**The cause.** A write that changes nothing stored a record only above a reservation, and a new epoch has none.

**The fix.** A process of the library or the proxy remembers the keys of its uncertain writes. Its later writes of those store a record if the newest is of an earlier epoch, even if they change nothing.

**A wrong first fix** did that for every relayed write. Independent testing showed that one failed `SET NX` then kept `--redo` from bringing back an acknowledged write.

**The tests.** [`redo_takes_a_released_lock`](../testing/bugs/mended/redo_takes_a_released_lock.py), [`redo_keeps_failed_condition`](../testing/bugs/mended/redo_keeps_failed_condition.py), and `a_write_that_changes_nothing_shuts_out_one_on_a_disk_that_a_salvage_did_without` in [offers.rs](../testing/sim/tests/scripted/offers.rs).

The record that it stores [could still bury a lost write](bug-redo-misses-write-under-a-copy.md). Since that fix, only the sender's next acknowledged write does so.
