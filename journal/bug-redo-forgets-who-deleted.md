# A redo lost a delete's user and time

**Found by** independent testing, in 0.5.0.

**How it showed.** After a redo had brought back a `PAWL.DEL`, `PAWL.INFO` gave nil for both.

**The cause.** The redo fetched only the records that have a value, and made a tombstone from its header, which has no author.

**The fix.** It fetches every record that a disk holds, tombstones too.

**The cost.** None that we know of. Where both histories have the same value or have both deleted a key, the redo still leaves the base's record, and so its author.

**Shown by** [`redo_forgets_who_deleted`](../testing/bugs/mended/redo_forgets_who_deleted.py).
