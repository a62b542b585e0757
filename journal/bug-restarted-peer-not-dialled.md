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

The first fix had a stopping node serve on for 24 round trips to its farthest peer. It went by the quickest round trip of the last 10 to 20 s, so it left too soon if the delay was newer.
A busy machine slows a write as distance does. With no delay, seven writes of 138,000 once failed, and 29 in one run of CI.

**The fix.** A stopping node sends its clients away, and then [tells every peer that it is leaving](../enclave/core/src/engine/departures.rs). Each of the peer's loops answers once the writes that it then had under way have ended.
So a write meets at most one departure, and nothing is estimated. We did not choose a fixed wait of one deadline, which would make every restart 1.8 s longer.

**The cost.** A stop takes as long as the slowest write under way, up to a request's deadline. With one peer at 90 ms, 300 restarts took 266 s, and with none they took 25 s. The peer format has one more frame.

**The tests** are [`distant_restarts_fail_a_write`](../testing/bugs/mended/distant_restarts_fail_a_write.py) and [`fast_restarts_fail_a_write`](../testing/bugs/mended/fast_restarts_fail_a_write.py). `restarted_peer_not_dialled` allowed 24 failures, and now allows none.
