# A redone salvage took a lock that had been released

**Found by** independent testing of [offers](offers.md).

**How it showed.** A proxy's `SET NX` reached one disk and ended `UNCERTAIN`. After a salvage without that disk, `DELIFEQ` said 0. `salvage --redo` with the disk then brought the lock back.

**The cause.** A write that changes nothing stored a record only above a reservation, and a new epoch has none.

**The fix.** A relayed write that changes nothing also stores one if the newest record is of an earlier epoch.

**The cost.** That record also outranks an acknowledged write which a mistaken salvage lost, so `--redo` keeps what the client was last told. The disks cannot tell the two cases apart. It was already so for all but a shard's first relayed writes in an epoch.

**The tests.** [`redo_takes_a_released_lock`](../testing/bugs/mended/redo_takes_a_released_lock.py), and `a_write_that_changes_nothing_shuts_out_one_on_a_disk_that_a_salvage_did_without` in [offers.rs](../testing/sim/tests/scripted/offers.rs).
