# An old tombstone let a second redo revive a deleted key unlisted

**Found by** independent testing of [the list of keys in doubt](bug-redo-revives-deleted-keys.md).

**How it showed.** A key was deleted after a mistaken salvage, and the tombstone was forgotten. A first `--redo` was given wrong disks too, which had an older tombstone of that key. A second, with the right disks, listed nothing and served the value from before the delete.

**The cause.** A redo drops the mistake's horizon, so a later one doubts every key that those disks lack. The first redo had given them the older tombstone, and a disk with any record of a key was taken to have forgotten no delete of it.

**The fix.** An older tombstone with no version counts as no record. An older value still counts as a record, since the redo that brought it back had to list it.

**The cost.** A redo may list more keys, and so need `--revive-deleted`.

**The tests** are [`second_redo_revives_unlisted`](../testing/bugs/mended/second_redo_revives_unlisted.py), and the run of two redos in [objections.rs](../testing/sim/tests/scripted/objections.rs).
