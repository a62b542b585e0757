# A second folder took an erasure for a salvage

**Found by** independent testing.

**How it showed.** Its salvage asked for `--redo` or `--no-redo`, though none had been run. With `--redo`, the erased registers came back.

**The cause.** A folder that caught up guessed that each era which it had missed began with a salvage.

**The fix.** The log gives each epoch's cause. A second folder still asks about erased keys on a disk that did miss a salvage, since the prefixes name keys and so are not in the manifest.

**The test.** [`second_folder_misreads_erasures`](../testing/bugs/mended/second_folder_misreads_erasures.py).
