# A salvage of old disks undid an erasure

**Found by** independent testing.

**How it showed.** A key was reset from version 9 to 4, and erased. A salvage of older disks served version 9. After `--redo`, that version also stood over a write that had followed the erasure.

**The cause.** The ledger dropped the resets that an erasure matched, and did not keep the erasure. The mistaken salvage lifted version 9 above the later write.

**The fix.** A folder keeps its latest erasures and resets, even when it catches up, and a salvage repeats those that its disks missed. If the log shows one that this folder cannot repeat, the salvage lifts nothing, so that `--redo` can mend it.

**The test.** [`old_disks_undo_an_erasure`](../testing/bugs/mended/old_disks_undo_an_erasure.py), and `scripted/objections.rs`.
