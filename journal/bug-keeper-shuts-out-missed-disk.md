# No redo could use the disk of a replaced node

**Found by** independent testing, in 0.5.0.

**How it showed.** The keeper replaced the node that had missed a salvage. Its machine came back, and said that its folder could be deleted. The redo exited with 0 without it.

**The cause.** A redo asked only the present members, and did not know what the salvage had lacked.

**The fix.** The ledger records the lacked disks, and a redo refuses without one. `--disk FOLDER` has the command read a folder itself. No message says that a folder can be deleted. See [lacked disks](lacked-disks.md).

**The cost.** A redo needs `--despite-missing-disks` if such a disk is gone, even one that an earlier salvage lacked.

**Shown by** [`keeper_shuts_out_missed_disk`](../testing/bugs/mended/keeper_shuts_out_missed_disk.py), and `a_redo_names_a_disk_that_it_lacks_until_the_operator_says_that_it_is_gone`.
