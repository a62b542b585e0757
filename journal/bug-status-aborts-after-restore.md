# Commands aborted after a restore from before an added node

**Found by** independent testing.

**How it showed.** The cluster was restored from a backup that was older than a `pawl add`. `status` and `resume` then aborted in any folder that knew the added node.

**The cause.** A command follows the nodes' newer manifest, and assumed that one never has fewer nodes. It shortened its survey, and kept the connection that wrote into the last place.

**The fix.** It drops those connections and their votes, and ignores their late answers. That costs nothing.

**The test.** [`status_aborts_after_restore`](../testing/bugs/mended/status_aborts_after_restore.py).
