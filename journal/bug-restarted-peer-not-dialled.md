# A fast rolling restart failed writes at nodes that stayed up

**Found by** playing `pawl chaos rolling-restart` again and again, at six times its rate. One play in 229 failed three writes.

**How it showed.** With five nodes, four were restarted in turn as soon as `--can-stop` allowed, which was every 39 ms. Of 1,367 writes at the fifth, 84 ended `UNCERTAIN` and 2 were refused.

**The cause.** After a dial had failed, each of a node's loops waited 100 ms before the next. Only the status loop cut that short when the peer called. So `pawl status` saw every link whole, while the write loop still left out one peer as the next went down.

**The fix.** When a peer's dial comes through to any loop, every loop may dial it at once.

**The cost.** A peer that can call but cannot be called is dialled once more for each of its calls.

**The test.** The script [`restarted_peer_not_dialled`](../testing/bugs/mended/restarted_peer_not_dialled.py).

## Between distant nodes

With 90 ms between the writer's node and its peers, 275 of 800 writes still failed. We had guessed at late handshakes, but a trace showed another cause.
A member that has recovered refuses every record below the shard's limit. It is needed as soon as the next node stops, so the write must raise the limit, query and store again. By then the next node has recovered, with that limit.

A node that is told to stop now sends its clients away and lets its members serve on for 24 round trips to its farthest peer, up to a request's deadline. That is what each such restart costs.
The test is [`distant_restarts_fail_a_write`](../testing/bugs/mended/distant_restarts_fail_a_write.py).

## What is still open

A node goes by the quickest round trip that it has timed in the last 10 to 20 s. So it leaves too soon if the delay is newer, or is only on the connections that its peer dials. [`fast_restarts_fail_a_write`](../testing/bugs/fast_restarts_fail_a_write.py) has both, and is expected to show it.

With no delay, seven writes of 138,000 once ended `UNCERTAIN` in restarts that were 48 to 80 ms apart. A busy machine may slow a write as distance does.

In one run of CI, `restarted_peer_not_dialled` had 29 failed writes where 24 are allowed. It took 2.8 cores of a full machine, with a budget of two. Three runs on ten cores had 1, 0 and 0. The script is unchanged, and [the suite](../testing/suite/jobs.py) now leaves its jobs more room.
