# A redone salvage took a lock that had been released

**Found by** independent testing of [offers](offers.md).

**How it showed.** A proxy's `SET NX` reached one disk and ended `UNCERTAIN`. After a salvage without that disk, `DELIFEQ` said 0. `salvage --redo` with the disk then brought the lock back.

**The cause.** A write that changes nothing stored a record only above a reservation, and a new epoch has none.

**The fix.** A process of the library or the proxy remembers the keys of its uncertain writes. Its later writes of those store a record if the newest is of an earlier epoch, even if they change nothing.

**A wrong first fix** did that for every relayed write. Independent testing showed that one failed `SET NX` then kept `--redo` from bringing back an acknowledged write.

**The tests.** [`redo_takes_a_released_lock`](../testing/bugs/mended/redo_takes_a_released_lock.py), [`redo_keeps_failed_condition`](../testing/bugs/mended/redo_keeps_failed_condition.py), and `a_write_that_changes_nothing_shuts_out_one_on_a_disk_that_a_salvage_did_without` in [offers.rs](../testing/sim/tests/scripted/offers.rs).

The record that it stores [could still bury a lost write](bug-redo-misses-write-under-a-copy.md). Since that fix, only the sender's next acknowledged write does so.

## Through another process

Independent testing showed that the lock still comes back if the `DELIFEQ` goes through a second proxy, a node, or the same proxy after a restart. Release 0.4.1 does the same. [`redo_takes_lock_released_elsewhere`](../testing/bugs/mended/redo_takes_lock_released_elsewhere.py) is expected to show it.

No fix is possible. Take a second run in which the `SET NX` reached every disk and was acknowledged, and the host then rolled four disks back. From the power cut on, the disks, the ledger and every request are the same in both runs.
In that run `--redo` must [bring the write back](bug-redo-misses-write-under-a-copy.md), though a condition has failed since. Only the process that sent the `SET NX` knows which run it is in.

## How it ended

[A salvage no longer merges two histories](two-histories.md), so the key now reads `LOST`.
