# A move still dropped a member whose bad disk had a backlog

**Found by** independent testing.

**How it showed.** In a clone-safe cluster, a disk filled while it was taking writes. After any move its node served nothing, and one more restart stopped writes.

**The cause.** With over 512 KB waiting in its log, a node did not poll its moving shards. So it never [asked for the rolls](bug-move-drops-full-disk.md) that let a member cross.

**The fix.** It polls them all the same, and asks for no page.

**The cost.** None that we saw.

**The test.** [`backlog_dropped_by_move`](../testing/bugs/mended/backlog_dropped_by_move.py), since the simulator has no such gate.
