# A watch's empty reply comes late just after a node is paused

**Found by** independent testing. It is open.

**How it shows.** Forty clients of four proxies watched with a timeout of a second. In nine pauses of one node, three empty replies came 0.31 to 0.40 s late, where 0.3 s is promised. All came within 0.4 s of the pause. At a node none was over 0.15 s late.

**The cause.** An empty reply needs a round that begins after the timeout. That may wait 0.1 s to share packets. The proxy then gives the paused coordinator 0.1 s and three round trips before it asks another, and twice that for a second one.

| Option, not built | Why not |
|---|---|
| Reply on time, without the round | The reply would say that nothing differed, which nobody has checked |
| Give an error on time | Fails a watch that is about to succeed |
| Begin the round at once | Saves 0.1 s, which is too little for two paused nodes, and costs [more rounds](watches.md) |

**The test.** [`empty_watch_reply_comes_late`](../testing/bugs/empty_watch_reply_comes_late.py) is expected to fail.
