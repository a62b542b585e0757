# Deleted keys stayed in memory and in scans for a day after a salvage

**Found by** independent testing, whose checker holds a plain delete to being forgotten in 100 s. No release had it.

**The cause.** That was our fix for [a redone salvage that revived deleted keys](bug-redo-revives-deleted-keys.md), and we had reworded the promise to fit.

**The fix.** Members forget deletes at the usual time. They keep a hash of each key that they have forgotten since the salvage, up to 1,024 a shard. [The design](epoch-log.md#tombstones-after-a-salvage) has the options.

**The cost.** A hash cannot prove a delete. So if a right disk has a key whose delete has been forgotten, `--redo` names it and refuses, where the tombstone let it go on. With `--revive-deleted` the key is back until the operator deletes it again.

**The tests.** [`redo_revives_a_deleted_key`](../testing/bugs/mended/redo_revives_a_deleted_key.py), and `a_key_that_a_mistake_lost_is_not_in_doubt_though_other_deletes_are_forgotten` and the test after it in `scripted/objections.rs`.

**A bug of that fix.** Independent testing redid a salvage twice. The first redo dropped the horizon and the hashes, so the second revived a deleted key unasked. A redo that was cut short could do the same.
A redo now doubts every key from before an earlier one that a later disk lacks, and goes by a disk's hashes even without its horizon. `a_deleted_key_is_still_in_doubt_once_an_earlier_redo_has_dropped_the_horizon` tests both.
