# A late node let a resume skip its new history

**Found by** independent testing.

**How it showed.** With leases, some nodes came up just after `resume` had stopped waiting. It opened the shards with no word of a restore, and a node that returned later undid that.

**The cause.** The command began a history only if some stopped shard could be resumed. It looked before it waited for the leases, and then went on with the nodes that had come meanwhile.

**The fix.** It looks again after that wait.

**The test.** [`late_node_hides_a_restore`](../testing/bugs/mended/late_node_hides_a_restore.py).
