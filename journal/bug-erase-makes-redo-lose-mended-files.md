# After an erasure, nodes deleted the files that a redo needed

**Found by** independent testing. No release had it.

**How it showed.** A mistaken salvage did without unread files, and another prefix was then erased. When the files were mended, the nodes deleted them. `salvage --redo` exited with 0, and served a retired value.

**The cause.** The loader decided what such a file adds: its records above the disk's horizon, which an erasure raises. But a key that is absent below a horizon may have been lost or deleted, and only the operator can say which. The same mistake had three more forms. A record lost to one that the mistake had lifted, the file's forgotten deletes did not count, and a disk to which it did add a record matched no stamp.

| Option | Verdict |
|---|---|
| Keep any file whose records the horizon hides | The redo would still not see them |
| Also add the records of keys that the disk has | It passes the first script, and still loses a key that only the file has |
| Add everything | That was the rule before, and it [revived deleted keys](bug-failed-read-at-resume-revives-keys.md) |
| Treat the files as one more old disk | Chosen, and the only one that was built |

**The fix.** The replica loads the files apart, and keeps the records that would change its disk. It reports only their first and last epoch, so the disk stays whole. A salvage asks about them as about any disk that missed an earlier one, and the fence of a `--redo` takes them in, less what was erased since. The shard gets no checkpoint until it serves.

**The cost.** A byte in each report, and memory for those records until the shard serves. A salvage after a right one asks for `--no-redo`, if such a file has a key that was since deleted and forgotten. As with any right disk, a node that recovers in a serving cluster gives the files up, at its next checkpoint.

**The tests** are [`erase_makes_redo_lose_mended_files`](../testing/bugs/mended/erase_makes_redo_lose_mended_files.py), [`redo_lacks_keys_of_mended_files`](../testing/bugs/mended/redo_lacks_keys_of_mended_files.py), [unread_files.rs](../testing/sim/tests/scripted/unread_files.rs) and one in [unread.rs](../enclave/disk/tests/log/unread.rs).
