# Files with the wrong owner were not kept for a redo

**Found by** independent testing, in 0.5.0.

**How it showed.** After a salvage with `--despite-unread-files`, the operator mended the files' owner and ran `--redo`. It found nothing, and the nodes deleted the only copies. `d3928c8a` got this right.

**The cause.** A disk was kept only by hard links. With `fs.protected_hardlinks=1`, Linux refuses to link another account's unreadable file. One failure gave up the whole disk, and the salvage went on.

**The fix.** A segment that cannot be linked gets an empty pin, and is moved or copied before it is deleted or replaced. That also covers file systems without hard links. See [lacked disks](lacked-disks.md).

**The cost.** Without hard links, a kept segment is copied before it is rewritten.

**Shown by** [`wrong_owner_defeats_redo`](../testing/bugs/mended/wrong_owner_defeats_redo.py), and `a_segment_that_could_not_be_linked_is_kept_when_it_is_replaced_or_deleted`.
