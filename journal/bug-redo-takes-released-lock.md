# A redone salvage took a lock that had been released

**Found by** independent testing of [offers](offers.md).

**How it showed.** A proxy's `SET NX` reached one disk and ended `UNCERTAIN`. After a salvage without that disk, `DELIFEQ` said 0. `salvage --redo` with the disk then brought the lock back.

**The cause.** A write that changes nothing stored a record only above a reservation, and a new epoch has none.

**The fix.** A process of the library or the proxy remembers the keys of its uncertain writes. Its later writes of those store a record if the newest is of an earlier epoch, even if they change nothing.

**A wrong first fix** did that for every relayed write. Independent testing showed that one failed `SET NX` then kept `--redo` from bringing back an acknowledged write.

**The tests.** [`redo_takes_a_released_lock`](../testing/bugs/mended/redo_takes_a_released_lock.py), [`redo_keeps_failed_condition`](../testing/bugs/mended/redo_keeps_failed_condition.py), and `a_write_that_changes_nothing_shuts_out_one_on_a_disk_that_a_salvage_did_without` in [offers.rs](../testing/sim/tests/scripted/offers.rs).

## What is still open

A write that changes nothing also stores its parent's value above any reservation of the present epoch, and a replica keeps only the highest of those that it has forgotten. So after a mistaken salvage, most failed conditions put the old value above the lost write. Release 0.4.1 stored nothing.
[`redo_keeps_repeated_condition`](../testing/bugs/redo_keeps_repeated_condition.py) is expected to show it.

Left to try: have such a record keep its parent's tag, as a lifted one does, and yield in a salvage to what outranks that.
