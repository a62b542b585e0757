# A second folder took an erasure for a salvage

**Found by** independent testing.

**How it showed.** Its salvage asked for `--redo` or `--no-redo`, though none had been run. With `--redo`, the erased registers came back.

**The cause.** A folder that caught up guessed that each era which it had missed began with a salvage.

**The fix.** The log gives each epoch's cause.
A second folder then still asked about erased keys on a disk that did miss a salvage, and a salvage of old disks undid the other folder's erasures and resets. So the manifest now carries the latest 32 KiB of those, sealed under the digest key.
A keyed hash of each prefix would have ended the question, but a salvage could not have repeated the erasure from it.
A node's folder must fit in a Kubernetes Secret, so the manifest cannot carry them all. But its log has every reset's epoch, and a salvage now refuses without `--revive-deleted` if its disks missed one that it lacks.
The ledger notes the resets that later ones have made needless, so that it asks no false question about those. [`second_folder_undoes_an_old_reset`](../testing/bugs/mended/second_folder_undoes_an_old_reset.py) tests that.
The cost is one more flag for a salvage whose disks are all from before an upgrade, since an earlier release's epochs may have been resets.

**The test.** [`second_folder_misreads_erasures`](../testing/bugs/mended/second_folder_misreads_erasures.py) and [`second_folder_undoes_removals`](../testing/bugs/mended/second_folder_undoes_removals.py).
