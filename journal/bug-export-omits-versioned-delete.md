# An export left out a key that had a version

**Found by** independent testing.

**How it showed.** `pawl export` exited with 0, and its file had no line for a key whose versioned delete raced a higher version. Nothing in that backup would have refused a retired version of the key.

**The cause and the fix** are those of [the read that forgot a version](bug-read-forgets-version.md). The export itself is right to skip a key that reads as absent, since a plain key may be deleted after it has been listed.

**The test** is [`export_omits_versioned_delete`](../testing/bugs/mended/export_omits_versioned_delete.py).
