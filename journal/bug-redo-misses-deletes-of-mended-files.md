# A redo missed the forgotten deletes of mended files

**Found by** independent testing of [the fix that holds them apart](bug-erase-makes-redo-lose-mended-files.md).

**How it showed.** A mistaken salvage brought a deleted key back. The unread files were mended, and `--redo` exited with 0 and went on serving that key.

**The causes.** If only some files were unread, they were checked without the rest, so they matched no stamp and had no horizon. If they were whole and spanned an earlier salvage, that one was taken for the mistake, which voided their horizon.

**The fix.** The files are loaded with all that is left of the disk from before the salvage. If that is whole, it is dated by its last stamp, as any disk is. If it is not, the tombstones in its log count though they were later forgotten.

**The tests** are [`redo_misses_deletes_of_mended_files`](../testing/bugs/mended/redo_misses_deletes_of_mended_files.py), those in [unread_files.rs](../testing/sim/tests/scripted/unread_files.rs) and one in [unread.rs](../enclave/disk/tests/log/unread.rs).

## What is still open

A checkpoint after the mistake deletes the files that were read. If the mended ones lack the tombstone, a key that they lack may then have been deleted, or have been in a file that is gone. Nothing that is left can tell, and to guess a delete would lose live keys. `it_does_so_from_any_part_of_the_disk` is expected to show it.

Not tried: keep every file from before such a salvage until the rest are mended. A bad sector would then hold a second copy of the data for good, with every register that is erased later. The runbook asks for a snapshot, which does the same under the operator's control.

## How it ended

[A salvage no longer merges two histories](two-histories.md), so the key now reads `LOST`.
