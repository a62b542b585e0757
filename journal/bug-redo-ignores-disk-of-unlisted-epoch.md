# A redo passed over a disk whose epoch its folder lacked

**Found by** independent testing, in 0.5.0.

**How it showed.** The mistaken salvage was made from a backup of the operator's folder, which lacked a later erasure. The redo said that no disk had anything to add, and exited with 0.

**The cause.** The true disk's epoch was not in the folder's list, so it counted as one that a restore had left behind. Such a kept disk was dropped before any objection could see it.

**The fix.** If a disk that a salvage lacked is of another history, the redo asks for `--other-history`. With `keep` the writes come back.

**The cost.** One more question, after a restore for which a node was off.

**Shown by** [`redo_ignores_disk_of_unlisted_epoch`](../testing/bugs/mended/redo_ignores_disk_of_unlisted_epoch.py).
