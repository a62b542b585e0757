# A redone salvage, or the one after it, revived deleted keys

**Found by** independent testing.

**How it showed.** A key was deleted after a mistaken salvage, and `--redo` brought it back a minute later. After a `--redo`, a sound salvage with one old disk brought back erased registers.

**The cause.** Once a tombstone is forgotten, a key that the mistake lost looks like one that was deleted since. And the mistake had marked the right disks' horizons as void, so nothing stood for their deletes.

**The fix.** `--redo` lists the keys in doubt, and refuses without `--revive-deleted`. Members [keep hashes of the deleted keys](epoch-log.md#tombstones-after-a-salvage), so that the lost ones are not in doubt. A salvage that is not redone takes no old record from an old disk, so it needs no horizon against one.

**The test.** [`redo_revives_a_deleted_key`](../testing/bugs/mended/redo_revives_a_deleted_key.py), and the seeded chains.
